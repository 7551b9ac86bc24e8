// The text filter of a table.

/** @typedef {{names: string[], labels?: Record<string, string>}} Searchable */

/** @param {Searchable} row @returns {string[]} */
function listWords({ names, labels = {} }) {
  return [...names, ...Object.entries(labels).flat()].map((word) => word.toLowerCase());
}

/** @param {string} term In lower case. @param {Searchable[]} rows @returns {(row: Searchable) => boolean} */
function createMatcher(term, rows) {
  const [key, expected] = term.split(/=(.*)/);
  if (expected !== undefined) {
    return ({ labels = {} }) =>
      Object.entries(labels).some(([name, value]) => name.toLowerCase() === key && [value.toLowerCase(), ""].includes(expected));
  }
  // circuit-1 does not mean circuit-10 as well, but north-0 is the start of an id.
  const isExact = /\d$/.test(term) && rows.some((row) => listWords(row).includes(term));
  return (row) => listWords(row).some((word) => (isExact ? word === term : word.includes(term)));
}

/**
 * Returns the rows that match every term of text. key=value matches that label
 * exactly, and any other term a part of a name or a label.
 * @template Row
 * @param {Row[]} rows @param {string} text @param {(row: Row) => Searchable} getSearchable
 * @returns {Row[]}
 */
export function filterRows(rows, text, getSearchable) {
  const phrase = text.trim().toLowerCase().replaceAll(/\s*=\s*/g, "=");
  const searchables = rows.map(getSearchable);
  // A label's value may contain spaces and commas, so the whole text is tried as one term too.
  const matchesPhrase = createMatcher(phrase, searchables);
  const termMatchers = phrase.split(/[\s,]+/).map((term) => createMatcher(term, searchables));
  return rows.filter((_, index) => matchesPhrase(searchables[index]) || termMatchers.every((matches) => matches(searchables[index])));
}

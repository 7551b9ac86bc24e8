// Numbers, lists and labels as text.

const numberFormat = new Intl.NumberFormat("en");

/** @param {number} value @returns {string} */
export function formatNumber(value) {
  return numberFormat.format(value);
}

/** @param {number} count @param {string} noun In the singular. @returns {string} */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {string[]} items @param {number} maxCount @returns {string} */
export function formatList(items, maxCount) {
  const omittedCount = items.length - maxCount;
  return items.slice(0, maxCount).join(", ") + (omittedCount > 0 ? ` and ${formatNumber(omittedCount)} more` : "");
}

/** @param {Record<string, string>} labels @returns {string} */
export function formatLabels(labels = {}) {
  return Object.entries(labels).map((entry) => entry.join("=")).join(", ");
}

/** @param {string} text @returns {string} */
export function formatSentence(text) {
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}

/** @template Item @param {Item[]} items @param {(item: Item) => number} getValue @returns {number} */
export function sumBy(items, getValue) {
  return items.reduce((total, item) => total + getValue(item), 0);
}

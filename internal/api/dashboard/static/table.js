import { createElement, createNote, renderContent } from "./dom.js";
import { formatNumber } from "./format.js";

/** Longer tables ask for a filter, which keeps a refresh cheap at any fleet size. */
const defaultMaxRowCount = 500;

/**
 * A column in which every cell is empty is left out, so one that applies to few
 * depots costs the others no space.
 * @template Row
 * @param {Table<Row>} table @param {Row[]} rows
 * @returns {HTMLElement}
 */
export function createTable({ columns, getKey, emptyText, maxRowCount = defaultMaxRowCount }, rows) {
  if (rows.length === 0) return createElement("p", { class: "muted" }, emptyText);
  const shownRows = rows.slice(0, maxRowCount);
  const shownColumns = columns
    .map((column) => ({ ...column, cells: shownRows.map(column.render).map((cell) => [cell].flat().filter((content) => content !== "")) }))
    .filter(({ cells }) => cells.some((cell) => cell.length > 0));
  const header = shownColumns.map(({ title, className = "" }) => createElement("th", { "data-key": title, class: className, scope: "col" }, title));
  const body = shownRows.map((row, index) =>
    createElement(
      "tr",
      { "data-key": getKey(row) },
      // On a phone the style sheet prints each cell's key as its label.
      ...shownColumns.map(({ title, className = "", cells }) => createElement("td", { "data-key": title, class: className }, ...cells[index])),
    ),
  );
  return createElement(
    "table",
    {},
    rows.length > maxRowCount ? createElement("caption", {}, `The first ${maxRowCount} of ${formatNumber(rows.length)}.`) : "",
    createElement("thead", {}, createElement("tr", {}, ...header)),
    createElement("tbody", {}, ...body),
  );
}

/**
 * @template Row
 * @param {string} selector @param {Table<Row>} table
 * @param {Row[] | undefined} rows Undefined if they are not known, which is not the same as none.
 */
export function renderTable(selector, table, rows) {
  renderContent(selector, rows ? createTable(table, rows) : createElement("p", { class: "muted" }, "Not known yet."));
}

/** @param {Total[]} totals */
export function renderTotals(totals) {
  renderContent(
    "#totals",
    ...totals.map(({ label, value, severity, note = "" }) =>
      createElement(
        "div",
        { "data-key": label },
        createElement("span", { class: "muted" }, label),
        createElement("strong", { class: severity || "" }, value),
        createNote(note),
      ),
    ),
  );
}

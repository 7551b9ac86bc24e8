import { createButton, createElement, createNote, renderContent } from "./dom.js";
import { formatNumber } from "./format.js";
import { getRoute, setParameter } from "./navigation.js";

/** Longer tables have pages, which keeps a refresh cheap at any fleet size. */
const defaultPageSize = 500;

/** @param {string} title @param {string} className @param {Content[]} content @returns {HTMLElement} */
function createCell(title, className, content) {
  // On a phone the style sheet prints the key as the cell's label.
  const cell = createElement("td", { "data-key": title, class: className }, ...content);
  // An id of 128 characters must wrap, or it pushes the row's buttons off the page. A short one must not.
  cell.classList.toggle("long-word", [...cell.childNodes].some((node) => /\S{17}/.test(node.textContent ?? "")));
  return cell;
}

/**
 * A column in which every cell is empty is left out, so one that applies to few
 * depots costs the others no space.
 * @template Row
 * @param {Table<Row>} table @param {Row[]} rows
 * @returns {HTMLElement}
 */
export function createTable({ columns, getKey, emptyText }, rows) {
  if (rows.length === 0) return createElement("p", { class: "muted" }, emptyText);
  const shownColumns = columns
    .map((column) => ({ ...column, cells: rows.map(column.render).map((cell) => [cell].flat().filter((content) => content !== "")) }))
    .filter(({ cells }) => cells.some((cell) => cell.length > 0));
  const header = shownColumns.map(({ title, className = "" }) => createElement("th", { "data-key": title, class: className, scope: "col" }, title));
  const body = rows.map((row, index) =>
    createElement("tr", { "data-key": getKey(row) }, ...shownColumns.map(({ title, className = "", cells }) => createCell(title, className, cells[index]))),
  );
  return createElement("table", {}, createElement("thead", {}, createElement("tr", {}, ...header)), createElement("tbody", {}, ...body));
}

/**
 * Returns the table of a page, between two pagers if it lacks any rows.
 * @template Row
 * @param {Table<Row>} table @param {Page<Row>} page @param {(offset: number) => void} showPage
 * @returns {HTMLElement[]}
 */
export function createPagedTable(table, { rows, offset, totalCount }, showPage) {
  if (rows.length === totalCount) return [createTable(table, rows)];
  const { pageSize = defaultPageSize } = table;
  const end = offset + rows.length;
  /** @type {(text: string, pageOffset: number) => HTMLElement} */
  const createPageButton = (text, pageOffset) => {
    const exists = pageOffset >= 0 && pageOffset < totalCount;
    // A disabled button would lose the focus.
    return Object.assign(createButton(text, "page", () => exists && showPage(pageOffset)), { ariaDisabled: String(!exists) });
  };
  const range = `Rows ${formatNumber(offset + 1)} to ${formatNumber(end)} of ${formatNumber(totalCount)}`;
  const createPager = () => createElement("p", { class: "pager" }, range, createPageButton("Previous", offset - pageSize), createPageButton("Next", end));
  return [createPager(), createTable(table, rows), createPager()];
}

/** The URL has each table's page, so that a reload or Back puts the same row's buttons under the pointer. @param {string} selector An id. @returns {string} */
function getPageParameter(selector) {
  return `${selector.slice(1)}-page`;
}

/** @param {string} selector @param {number} pageSize @returns {number} The offset of the page that the URL names. */
export function getPageOffset(selector, pageSize) {
  const page = Number(getRoute().parameters.get(getPageParameter(selector)));
  return Number.isSafeInteger(page) && page > 1 ? (page - 1) * pageSize : 0;
}

/** @param {string} selector @param {number} pageSize @param {number} offset */
export function setPageOffset(selector, pageSize, offset) {
  setParameter(getPageParameter(selector), offset > 0 ? String(offset / pageSize + 1) : "");
}

/** @template Row @param {string} selector @param {Row[]} rows @param {number} pageSize @returns {Page<Row>} The page that the user has chosen. */
export function selectPage(selector, rows, pageSize = defaultPageSize) {
  const chosenOffset = getPageOffset(selector, pageSize);
  const offset = chosenOffset < rows.length ? chosenOffset : 0;
  return { rows: rows.slice(offset, offset + pageSize), offset, totalCount: rows.length };
}

/** Brings the start of a new page into view after a click on the pager below it. @param {string} selector */
export function scrollToFirstRow(selector) {
  document.querySelector(`${selector} .pager`)?.scrollIntoView({ block: "nearest" });
}

/**
 * @template Row
 * @param {string} selector @param {Table<Row>} table
 * @param {Row[] | undefined} rows Undefined if they are not known, which is not the same as none.
 */
export function renderTable(selector, table, rows) {
  if (!rows) return renderContent(selector, createElement("p", { class: "muted" }, "Not known yet."));
  const content = createPagedTable(table, selectPage(selector, rows, table.pageSize), (offset) => {
    setPageOffset(selector, table.pageSize ?? defaultPageSize, offset);
    renderTable(selector, table, rows);
    scrollToFirstRow(selector);
    table.handlePageChange?.();
  });
  renderContent(selector, ...content);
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

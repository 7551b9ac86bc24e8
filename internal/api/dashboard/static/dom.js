// Builds elements. Strings always become text nodes, never markup.

/** Longer tables ask for a filter, which keeps a refresh cheap at any fleet size. */
const maxRowCount = 500;

/**
 * @template {Element} Result
 * @param {Result} element
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 * @returns {Result}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children.map((child) => (typeof child === "number" ? formatNumber(child) : child)));
  return element;
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Content[]} children @returns {HTMLElement} */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Content[]} children @returns {SVGElement} */
export function createSVGElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @template {Element} Result
 * @param {string} selector
 * @param {new () => Result} type
 * @returns {Result}
 */
export function getElement(selector, type) {
  const element = document.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`selector ${selector} matches no ${type.name}`);
  return element;
}

/** @param {string} templateID */
export function showView(templateID) {
  getElement("#view", HTMLElement).replaceChildren(getElement(`#${templateID}`, HTMLTemplateElement).content.cloneNode(true));
}

const numberFormat = new Intl.NumberFormat("en");

/** @param {number} value @returns {string} */
export function formatNumber(value) {
  return numberFormat.format(value);
}

/** @param {Severity} severity @param {string} text @returns {HTMLElement} */
export function createBadge(severity, text) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @param {{label: string, value: Content, severity?: Severity | false}[]} totals */
export function renderTotals(totals) {
  getElement("#totals", HTMLElement).replaceChildren(
    ...totals.map(({ label, value, severity }) =>
      createElement("div", {}, createElement("strong", { class: severity || "" }, value), createElement("span", { class: "muted" }, label)),
    ),
  );
}

/**
 * Replaces only the children that differ, so that a refresh keeps the focus and
 * the text selection.
 * @param {Element} parent @param {Element[]} children
 */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.children[index];
    if (!current) parent.append(child);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild?.remove();
}

/**
 * @template Row
 * @param {string} selector @param {Column<Row>[]} columns @param {Row[]} rows
 */
export function renderTable(selector, columns, rows) {
  const table = getElement(selector, HTMLTableElement);
  /** @type {(tag: string, getContent: (column: Column<Row>) => Content) => HTMLElement} */
  const createRow = (tag, getContent) =>
    createElement("tr", {}, ...columns.map((column) => createElement(tag, { class: column.className ?? "" }, getContent(column))));
  updateChildren(table.createTHead(), [createRow("th", (column) => column.title)]);
  updateChildren(
    table.tBodies[0] ?? table.createTBody(),
    rows.slice(0, maxRowCount).map((row) => createRow("td", (column) => column.render(row))),
  );
  const caption = table.createCaption();
  caption.hidden = rows.length > 0 && rows.length <= maxRowCount;
  caption.textContent = rows.length === 0 ? "None." : `The first ${maxRowCount} of ${formatNumber(rows.length)}.`;
}

/** @param {string[]} fields @returns {boolean} Whether one of fields contains the text of the view's filter. */
export function matchesFilter(...fields) {
  const text = getElement("#filter", HTMLInputElement).value.trim().toLowerCase();
  return fields.some((field) => field.toLowerCase().includes(text));
}

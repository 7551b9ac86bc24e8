// Builds and patches elements. Strings always become text nodes, never markup.

import { formatNumber } from "./format.js";

/**
 * @template {Element} Result
 * @param {Result} element
 * @param {Attributes} attributes
 * @param {Content[]} children
 * @returns {Result}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  for (const child of children) {
    if (child !== "") element.append(typeof child === "number" ? formatNumber(child) : child);
  }
  return element;
}

/** @param {string} tag @param {Attributes} attributes @param {Content[]} children @returns {HTMLElement} */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Attributes} attributes @param {Content[]} children @returns {SVGElement} */
export function createSVGElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {Severity} severity @param {string} text @returns {HTMLElement} */
export function createBadge(severity, text) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @param {Severity | ""} severity @param {Content[]} content @returns {HTMLElement} */
export function createCallout(severity, ...content) {
  return createElement("p", { class: `callout ${severity}` }, ...content);
}

/** @param {string} text @returns {Content} A second line in small print, or nothing if text is empty. */
export function createNote(text) {
  return text && createElement("small", {}, text);
}

/**
 * @param {string} text
 * @param {string} subject Completes the name for screen readers, to which a table's buttons all sound alike.
 * @param {() => void} handleClick
 * @returns {HTMLElement}
 */
export function createButton(text, subject, handleClick) {
  const button = createElement("button", { type: "button", "data-key": text, "aria-label": `${text} ${subject}` }, text);
  button.onclick = handleClick; // Unlike a listener, patchNode can copy a property.
  return button;
}

/**
 * @template {Element} Result
 * @param {string} selector
 * @param {new () => Result} type
 * @param {ParentNode} root
 * @returns {Result}
 */
export function getElement(selector, type, root = document) {
  const element = root.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`selector ${selector} matches no ${type.name}`);
  return element;
}

/** @param {string} templateID @returns {DocumentFragment} */
export function cloneTemplate(templateID) {
  return document.importNode(getElement(`#${templateID}`, HTMLTemplateElement).content, true);
}

/** @param {string} templateID @param {string} title */
export function showView(templateID, title) {
  document.title = `${title} · ampgrant`;
  getElement("#view", HTMLElement).replaceChildren(cloneTemplate(templateID));
}

/** @param {Node[]} nodes @returns {Map<string, Node>} By data-key, or else by order among the unkeyed nodes of one name. */
function indexByKey(nodes) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  return new Map(
    nodes.map((node) => {
      const name = `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
      const count = counts.get(name) ?? 0;
      counts.set(name, count + 1);
      return [`${count} ${name}`, node];
    }),
  );
}

/** @param {Node} current @param {Node} desired */
function patchNode(current, desired) {
  if (!(current instanceof Element && desired instanceof Element)) {
    if (current.nodeValue !== desired.nodeValue) current.nodeValue = desired.nodeValue;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!desired.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of desired.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  if (current instanceof HTMLElement && desired instanceof HTMLElement) current.onclick = desired.onclick;
  patchChildren(current, [...desired.childNodes]);
}

/** @param {Element} parent @param {Node[]} desiredNodes */
function patchChildren(parent, desiredNodes) {
  const unmatched = indexByKey([...parent.childNodes]);
  const nodes = [...indexByKey(desiredNodes)].map(([key, desired]) => {
    const current = unmatched.get(key);
    if (!current) return desired;
    unmatched.delete(key);
    patchNode(current, desired);
    return current;
  });
  for (const node of unmatched.values()) parent.removeChild(node);
  // Moving an element blurs it, so the others move around the one that has the focus.
  /** @type {Node | null} */
  let next = null;
  for (const node of nodes.toReversed()) {
    const isInPosition = node.parentNode === parent && node.nextSibling === next;
    if (!isInPosition && !node.contains(document.activeElement)) parent.insertBefore(node, next);
    if (node.contains(document.activeElement)) {
      while (node.nextSibling && node.nextSibling !== next) parent.insertBefore(node.nextSibling, node);
    }
    next = node;
  }
}

/**
 * Makes the content of an element equal to children. An element stays in the
 * document as long as its data-key does, so a refresh keeps the focus and the
 * text selection, and never gives a row's buttons to another row. Form fields
 * belong outside of rendered content.
 * @param {string} selector @param {Content[]} children
 */
export function renderContent(selector, ...children) {
  patchChildren(getElement(selector, Element), [...createElement("div", {}, ...children).childNodes]);
}

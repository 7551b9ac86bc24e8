// Keeps a view's filters and pages in the URL, and its position for Back and reload.

import { getElement } from "./dom.js";

// The browser would restore the position before the data has arrived.
history.scrollRestoration = "manual";

/** @returns {{path: string, segments: string[], parameters: URLSearchParams}} */
export function getRoute() {
  const [path, query] = location.hash.split(/\?(.*)/);
  // Unlike decodeURIComponent, unescape accepts a truncated escape. Ids are ASCII.
  return { path, segments: path.split("/").slice(1).map(unescape), parameters: new URLSearchParams(query) };
}

/** @param {string} id @param {Record<string, string>} parameters @returns {string} */
export function getDepotURL(id, parameters = {}) {
  return formatURL(`#/depots/${encodeURIComponent(id)}`, new URLSearchParams(parameters));
}

/** @param {string} path @param {URLSearchParams} parameters @returns {string} */
function formatURL(path, parameters) {
  return parameters.size > 0 ? `${path}?${parameters}` : path;
}

/** @param {string} name @param {string} value Empty to remove the parameter from the URL. */
export function setParameter(name, value) {
  const { path, parameters } = getRoute();
  if (value) parameters.set(name, value);
  else parameters.delete(name);
  history.replaceState(history.state, "", formatURL(path || "#/", parameters));
}

/**
 * Ties an input or a select to the URL parameter with its name.
 * @param {string} selector @param {() => void} handleChange
 * @returns {HTMLInputElement} Of a select, only the properties that it shares with an input.
 */
export function bindParameter(selector, handleChange) {
  const input = /** @type {HTMLInputElement} */ (getElement(selector, HTMLElement));
  const { parameters } = getRoute();
  const isCheckbox = input.type === "checkbox";
  if (isCheckbox) input.checked = parameters.has(input.name);
  else input.value = parameters.get(input.name) ?? input.value;
  input.addEventListener("input", () => {
    setParameter(input.name, isCheckbox && !input.checked ? "" : input.value);
    handleChange();
  });
  return input;
}

/**
 * Restores the scroll offset and the focused link of the current history entry,
 * and records them until signal is aborted.
 * @param {AbortSignal} signal
 * @param {Promise<unknown>} isRendered Resolves when the view has its height.
 */
export async function trackPosition(signal, isRendered) {
  if (!history.state) history.replaceState(`position-${Date.now()}`, "");
  // Browsers limit the rate of replaceState, so the entry holds only a key.
  const key = history.state;
  /** @type {{offset: number, link?: string} | null} */
  const position = JSON.parse(sessionStorage.getItem(key) ?? "null");
  const view = getElement("#view", HTMLElement);
  view.focus({ preventScroll: true });
  scrollTo(0, 0);
  await isRendered;
  if (signal.aborted) return;
  // The user may have started to scroll or type during a slow request.
  if (scrollY === 0 && document.activeElement === view) {
    [...view.querySelectorAll("a")].find((link) => link.hash === position?.link)?.focus({ preventScroll: true });
    if (position) scrollTo(0, position.offset);
    else view.querySelector("[data-target]")?.scrollIntoView();
  }
  const savePosition = () => {
    const link = document.activeElement instanceof HTMLAnchorElement ? document.activeElement.hash : undefined;
    sessionStorage.setItem(key, JSON.stringify({ offset: scrollY, link }));
  };
  signal.addEventListener("abort", savePosition);
  addEventListener("pagehide", savePosition, { signal });
}

// The history of safety and utility caps, and a night's shortfalls. Both scan the
// store's records, so they load when asked and are not polled.

import { callAPI, describeError, downloadFile } from "./api.js";
import { createElement, getElement, renderContent, showView } from "./dom.js";
import { clearFieldError, FieldError, readInstant, showFieldError } from "./fields.js";
import { createHistoryReport, createShortfallReport, historyPageSize, shortfallPageSize } from "./history_report.js";
import { bindParameter } from "./navigation.js";
import { getPageOffset, scrollToFirstRow, setPageOffset } from "./table.js";
import { browserZone, hasPassed } from "./time.js";

/** The most that one response has. */
const maxShortfallCount = 10_000;

/** A part of the view that shows the answer to one request, and never that to an earlier one. */
class Section {
  request = new AbortController();

  /** @param {AbortSignal} viewSignal @param {string} selector */
  constructor(viewSignal, selector) {
    this.viewSignal = viewSignal;
    this.selector = selector;
  }

  /** Also cancels the request in progress. @param {string} text */
  showText(text) {
    this.request.abort();
    renderContent(this.selector, text && createElement("p", { class: "muted" }, text));
  }

  /** @param {(signal: AbortSignal) => Promise<Content[]>} load */
  async loadContent(load) {
    this.request.abort();
    this.request = new AbortController();
    const signal = AbortSignal.any([this.viewSignal, this.request.signal]);
    const content = await load(signal).catch((error) => [createElement("p", { class: "warning", role: "alert" }, describeError(error))]);
    if (!signal.aborted) renderContent(this.selector, ...content);
  }

  /**
   * Loads the page that the URL names.
   * @param {number} pageSize @param {(signal: AbortSignal, offset: number, showPage: (offset: number) => void) => Promise<Content[] | undefined>} loadPage Undefined for a page after the last.
   */
  loadPages(pageSize, loadPage) {
    /** @type {(signal: AbortSignal, offset: number) => Promise<Content[]>} */
    const loadExistingPage = async (signal, offset) => {
      setPageOffset(this.selector, pageSize, offset);
      return (await loadPage(signal, offset, showPage)) ?? loadExistingPage(signal, 0);
    };
    /** @type {(offset: number) => Promise<void>} */
    const showPage = async (offset) => {
      await this.loadContent((signal) => loadExistingPage(signal, offset));
      scrollToFirstRow(this.selector);
    };
    this.showText("Loading…");
    return this.loadContent((signal) => loadExistingPage(signal, getPageOffset(this.selector, pageSize)));
  }
}

/** @param {HTMLFormElement} form @returns {HistoryQuery | undefined} Undefined after it has shown the error of a field. */
function readQuery(form) {
  const values = new FormData(form);
  const [rule, depot, zone, state, night] = ["rule", "depot", "zone", "state", "night"].map((name) => String(values.get(name) ?? "").trim());
  /** @type {Record<string, string>} */
  const parameters = { ...(state ? { state, order: "longest" } : { order: "latest" }), ...(rule && depot && { depot }) };
  clearFieldError();
  try {
    if (!zone) throw new FieldError(getElement("[name=zone]", HTMLElement, form), "This browser does not know the link's time zone. Choose one.");
    for (const name of ["from", "until"]) {
      const instant = readInstant(getElement(`[name=${name}]`, HTMLInputElement, form), zone);
      if (instant) parameters[name] = instant;
    }
    const fromInput = getElement("[name=from]", HTMLInputElement, form);
    if (parameters.from && !hasPassed(parameters.from)) throw new FieldError(fromInput, `This time is still ahead in ${zone}.`);
    if (Date.parse(parameters.from) >= Date.parse(parameters.until)) throw new FieldError(fromInput, "From must be before Until.");
    const nightInput = getElement("[name=night]", HTMLInputElement, form);
    if (!nightInput.validity.valid) throw new FieldError(nightInput, "Complete the date, or clear it.");
  } catch (error) {
    if (!(error instanceof FieldError)) throw error;
    return void showFieldError(error.control, error.message);
  }
  const id = rule || depot;
  return { rule, depot, zone, night, parameters, path: id && `${rule ? "rules" : "depots"}/${encodeURIComponent(id)}/history` };
}

const missingIDText = "Enter a rule, a depot or both. Deleted rules are included.";

/** @param {Section} section @param {HistoryQuery} query */
async function loadHistory(section, query) {
  if (!query.path) return section.showText(missingIDText);
  const parameters = { ...query.parameters, limit: String(historyPageSize) };
  await section.loadPages(historyPageSize, async (signal, offset, showPage) => {
    /** @type {CapHistory} */
    const history = await callAPI(query.path, { query: { ...parameters, offset: String(offset) }, signal });
    // Later pages cover the same period, so that new intervals do not shift their rows.
    Object.assign(parameters, { from: history.from, until: history.until });
    return offset > 0 && offset >= history.interval_count ? undefined : createHistoryReport(query, history, offset, showPage);
  });
}

/** @param {Section} section @param {HistoryQuery} query */
function loadShortfalls(section, { depot, night }) {
  /** The ranks change during a night, so all pages come from one response. @type {ShortfallList | undefined} */
  let list;
  return section.loadPages(shortfallPageSize, async (signal, offset, showPage) => {
    list ??= /** @type {ShortfallList} */ (await callAPI("shortfalls", { query: { ...(depot && { depot }), ...(night && { night }), limit: String(maxShortfallCount) }, signal }));
    return offset > 0 && offset >= list.shortfalls.length ? undefined : createShortfallReport(list, offset, showPage);
  });
}

/** @param {Section} section @param {HistoryQuery} query */
async function downloadHistory(section, { rule, depot, path, parameters }) {
  if (!path) return section.showText(missingIDText);
  const fileName = `${[rule, depot, parameters.state].filter(Boolean).join("-")}-history.csv`;
  section.showText(`Downloading ${fileName}…`);
  await section.loadContent(async (signal) => {
    await downloadFile(`${path}.csv`, fileName, { query: { ...parameters, order: "oldest" }, signal });
    return [];
  });
}

/** @param {AbortSignal} signal @returns {Promise<void>} Resolves after the first results. */
export async function showHistory(signal) {
  showView("history-view", "History");
  const form = getElement("#history-form", HTMLFormElement);
  const [intervals, shortfalls, download] = ["#intervals", "#shortfalls", "#download-status"].map((selector) => new Section(signal, selector));
  const clearResults = () => {
    for (const section of [intervals, shortfalls]) {
      section.showText("Choose Show to load this query.");
      setPageOffset(section.selector, 1, 0);
    }
    download.showText("");
  };
  const zones = new Set([browserZone, "UTC", ...Intl.supportedValuesOf("timeZone")]);
  getElement("[name=zone]", HTMLSelectElement, form).append(...[...zones].map((zone) => createElement("option", {}, zone)));
  const [zone] = ["zone", "rule", "depot", "state", "night"].map((name) => bindParameter(`#history-form [name=${name}]`, clearResults));
  // A link with dates names their zone, so that it means the same period in every browser.
  for (const name of ["from", "until"]) bindParameter(`#history-form [name=${name}]`, () => zone.dispatchEvent(new Event("input")));

  const loadAll = async () => {
    const query = readQuery(form);
    if (query) await Promise.all([loadHistory(intervals, query), loadShortfalls(shortfalls, query)]);
    else clearResults();
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    clearResults();
    void loadAll();
  });
  getElement("#download-history", HTMLButtonElement).addEventListener("click", () => {
    const query = readQuery(form);
    if (query) void downloadHistory(download, query);
  });
  await loadAll();
}

// The history of safety and utility caps, and last night's shortfalls. Both scan the
// store's records, so they load when asked and are not polled.

import { callAPI, describeError, downloadFile } from "./api.js";
import { createBadge, createElement, createNote, getElement, renderContent, showView } from "./dom.js";
import { formatCount } from "./format.js";
import { bindParameter, getDepotURL } from "./navigation.js";
import { renderTable } from "./table.js";
import { browserZone, formatInstant } from "./time.js";

/** @type {Record<CapInterval["state"], Severity>} */
const severities = { enforced: "ok", briefly_exceeded: "info", exceeded: "critical", gap: "warning" };

/** @param {number} seconds @returns {string} */
function formatDuration(seconds) {
  if (seconds > 0 && seconds < 1) return `${Math.ceil(seconds * 1000)} ms`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** @type {Column<CapInterval>[]} */
const intervalColumns = [
  { title: "Start", className: "text", render: ({ start, time_zone: zone, depot }) => formatInstant(start, zone ?? (depot ? "UTC" : browserZone)) },
  { title: "Duration", className: "text", render: ({ start, end, ongoing }) => formatDuration((Date.parse(end) - Date.parse(start)) / 1000) + (ongoing ? " so far" : "") },
  { title: "Rule", className: "name", render: ({ rule = "", definition }) => [rule, createNote(definition?.reason ?? "")] },
  { title: "Depot", className: "text", render: ({ depot = "" }) => depot },
  { title: "Cap", className: "text", render: ({ cap = "" }) => cap },
  { title: "State", className: "text", render: ({ state, detail = "" }) => [createBadge(severities[state], state.replace("_", " ")), createNote(detail)] },
];

/** @type {Column<Shortfall>[]} */
const shortfallColumns = [
  { title: "Charger", className: "name", render: ({ charger, depot }) => createElement("a", { href: getDepotURL(depot, { filter: charger }) }, charger) },
  { title: "Depot", className: "text", render: ({ depot }) => depot },
  { title: "Night of", className: "text", render: ({ night }) => night },
  { title: "Paused", className: "number", render: (shortfall) => formatDuration(shortfall.paused_seconds) },
  { title: "Below demand", className: "number", render: (shortfall) => formatDuration(shortfall.limited_seconds) },
];

/** @param {AbortSignal} signal @param {string} selector @param {() => Promise<void>} load */
async function loadSection(signal, selector, load) {
  try {
    await load();
  } catch (error) {
    if (!signal.aborted) renderContent(selector, createElement("p", { class: "warning", role: "alert" }, describeError(error)));
  }
}

/** @param {AbortSignal} signal @param {string} depot */
async function loadShortfalls(signal, depot) {
  /** @type {{shortfalls: Shortfall[], nights: {missing_seconds: number}[]}} */
  const { shortfalls, nights } = await callAPI("shortfalls", { query: depot ? { depot } : {}, signal });
  renderTable("#shortfalls", { columns: shortfallColumns, getKey: (row) => row.charger, emptyText: "No vehicle is on record as paused or below its demand." }, shortfalls);
  const incompleteCount = nights.filter((night) => night.missing_seconds >= 60).length;
  renderContent("#shortfall-gaps", incompleteCount > 0 ? `The record is incomplete for ${formatCount(incompleteCount, "depot")}.` : "");
}

/** @param {AbortSignal} signal @returns {Promise<void>} Resolves after the first results. */
export async function showHistory(signal) {
  showView("history-view", "History");
  const [rule, depot, from, until] = ["rule", "depot", "from", "until"].map((name) => bindParameter(`#history-form [name=${name}]`, () => {}));
  let requestLifetime = new AbortController();

  /** @type {() => {id: string, path: string, query: Record<string, string>}} */
  const buildRequest = () => {
    const [ruleID, depotID] = [rule.value.trim(), depot.value.trim()];
    const times = [from, until].filter((input) => input.value).map((input) => [input.name, new Date(input.value).toISOString()]);
    const query = { ...Object.fromEntries(times), ...(ruleID && depotID ? { depot: depotID } : {}) };
    return { id: ruleID || depotID, path: `${ruleID ? "rules" : "depots"}/${encodeURIComponent(ruleID || depotID)}/history`, query };
  };

  /** @type {(signal: AbortSignal) => Promise<void>} */
  const loadIntervals = async (signal) => {
    const { id, path, query } = buildRequest();
    if (!id) return renderContent("#intervals", createElement("p", { class: "muted" }, "Enter a rule, a depot or both. Deleted rules are included."));
    /** @type {{intervals: CapInterval[]}} */
    const { intervals } = await callAPI(path, { query, signal });
    const table = { columns: intervalColumns, getKey: (/** @type {CapInterval} */ row) => `${row.rule} ${row.depot} ${row.start}`, emptyText: "No cap was active in this period." };
    renderTable("#intervals", table, intervals.toReversed());
  };

  const loadAll = async () => {
    requestLifetime.abort();
    requestLifetime = new AbortController();
    const request = AbortSignal.any([signal, requestLifetime.signal]);
    await Promise.all([
      loadSection(request, "#intervals", () => loadIntervals(request)),
      loadSection(request, "#shortfalls", () => loadShortfalls(request, depot.value.trim())),
    ]);
  };

  getElement("#history-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    void loadAll();
  });
  getElement("#download-history", HTMLButtonElement).addEventListener("click", () => {
    const { id, path, query } = buildRequest();
    void loadSection(signal, "#intervals", () => (id ? downloadFile(`${path}.csv`, `${id}-history.csv`, { query, signal }) : loadIntervals(signal)));
  });
  renderContent("#history-zone", browserZone);
  await loadAll();
}

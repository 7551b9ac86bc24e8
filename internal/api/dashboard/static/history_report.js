// The summary and the tables of the history view.

import { createBadge, createElement, createNote } from "./dom.js";
import { formatCount, formatList, formatNumber } from "./format.js";
import { getDepotURL } from "./navigation.js";
import { createPagedTable, createTable } from "./table.js";
import { formatInstant, formatPreciseInstant } from "./time.js";

export const historyPageSize = 50;
export const shortfallPageSize = 20;
const maxNamedCount = 5;

/** @type {Record<CapInterval["state"], Severity>} */
const severities = { enforced: "ok", briefly_exceeded: "info", exceeded: "critical", gap: "warning" };

/** @param {number} seconds @returns {string} */
function formatDuration(seconds) {
  if (seconds > 0 && seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${Math.round(seconds * 10) / 10} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** @param {string} defaultZone For the intervals without a depot. @returns {Table<CapInterval>} */
function createIntervalTable(defaultZone) {
  /** @type {(interval: CapInterval, field: "start" | "end") => Content[]} */
  const createTime = (interval, field) => {
    const [time, date] = formatPreciseInstant(interval[field], interval.depot ? (interval.time_zone ?? "UTC") : defaultZone);
    return [time, createNote(date)];
  };
  return {
    getKey: (row) => `${row.rule} ${row.depot} ${row.start}`,
    emptyText: "No interval matches.",
    pageSize: historyPageSize,
    columns: [
      { title: "Start", className: "time", render: (interval) => createTime(interval, "start") },
      { title: "End", className: "time", render: (interval) => [...createTime(interval, "end"), createNote(interval.ongoing || interval.clipped ? "not ended by then" : "")] },
      { title: "Duration", className: "number", render: ({ start, end }) => formatDuration(Math.max(Date.parse(end) - Date.parse(start), 1) / 1000) },
      { title: "Rule", className: "name", render: ({ rule = "", definition }) => [rule, createNote(definition?.reason ?? "")] },
      { title: "Depot", className: "detail", render: ({ depot = "" }) => depot },
      { title: "Cap", className: "text", render: ({ cap = "" }) => cap },
      { title: "State", className: "text", render: ({ state, detail = "" }) => [createBadge(severities[state], state.replaceAll("_", " ")), createNote(detail)] },
    ],
  };
}

/** @param {CapHistory["summary"]} summary @returns {Severity | ""} */
function getSeverity(summary) {
  if (summary.lasting_excesses.count > 0) return "critical";
  const hasWarning = Object.entries(severities).some(([state, severity]) => severity === "warning" && state in summary.states);
  return hasWarning || summary.unrecorded.count > 0 ? "warning" : "";
}

/** @param {HistoryQuery} query @param {CapHistory} history @param {number} offset @param {(offset: number) => void} showPage @returns {Content[]} */
export function createHistoryReport({ rule, depot, zone, parameters }, { from, until, summary, intervals, interval_count: totalCount }, offset, showPage) {
  const table = createIntervalTable(zone);
  const subject = `${rule ? `Rule ${rule}` : "All rules"}${depot && ` in depot ${depot}`}`;
  const { longest_excesses: longest, lasting_excesses: lasting } = summary;
  const content = [
    createElement("p", { id: "history-period" }, `${subject}, from ${formatInstant(from, zone)} until ${formatInstant(until, zone)}. Choose Show to read it again.`),
    createElement("ul", { id: "history-summary", class: `callout ${getSeverity(summary)}` }, ...summary.text.map((sentence) => createElement("li", {}, sentence))),
  ];
  if (longest.length > 0) {
    const title = `The longest excesses${longest.length < lasting.count ? `, ${longest.length} of ${formatNumber(lasting.count)}` : ""}`;
    content.push(createElement("section", { id: "longest-excesses" }, createElement("h3", {}, title), createTable(table, longest)));
  }
  const title = parameters.state ? `Intervals with the state “${parameters.state}”, the longest first` : "All intervals, the latest first";
  const page = createPagedTable(table, { rows: intervals, offset, totalCount }, showPage);
  return [...content, createElement("section", { id: "interval-page" }, createElement("h3", {}, title), ...page)];
}

/** @type {Omit<Table<Shortfall>, "emptyText">} */
const shortfallTable = {
  getKey: (row) => row.charger,
  pageSize: shortfallPageSize,
  columns: [
    { title: "Charger", className: "name", render: ({ charger, depot }) => createElement("a", { href: getDepotURL(depot, { filter: charger }) }, charger) },
    { title: "Depot", className: "text", render: ({ depot }) => depot },
    { title: "Night of", className: "text", render: ({ night }) => night },
    { title: "Paused", className: "number", render: (shortfall) => formatDuration(shortfall.paused_seconds) },
    { title: "Below demand", className: "number", render: (shortfall) => formatDuration(shortfall.limited_seconds) },
  ],
};

/** @param {ShortfallList} list @param {number} offset @param {(offset: number) => void} showPage @returns {Content[]} */
export function createShortfallReport({ shortfalls: rows, omitted_count: omittedCount, nights }, offset, showPage) {
  // Every night in progress lacks its last seconds.
  const incompleteCount = nights.filter((night) => night.missing_seconds >= 60).length;
  const truncatedDepots = nights.filter((night) => night.is_truncated).map((night) => night.depot);
  const warnings = [
    incompleteCount > 0 && `The record is incomplete for ${formatCount(incompleteCount, "depot")}.`,
    truncatedDepots.length > 0 && `Only the 1,000 longest of each depot are on record. Others may be missing for ${formatList(truncatedDepots, maxNamedCount)}.`,
    omittedCount > 0 && `These are the ${formatNumber(rows.length)} longest of ${formatNumber(rows.length + omittedCount)}. Enter a depot to see the others.`,
  ];
  const dates = [...new Set(nights.map((night) => night.night))].sort().join(" or ");
  const emptyText = `No vehicle is on record as paused or below its demand${dates && ` in the night of ${dates}`}.`;
  return [
    ...warnings.map((text) => (text ? createElement("p", { class: "warning" }, text) : "")),
    ...createPagedTable({ ...shortfallTable, emptyText }, { rows: rows.slice(offset, offset + shortfallPageSize), offset, totalCount: rows.length }, showPage),
  ];
}

import { callAPI } from "./api.js";
import { createLoadBar } from "./charts.js";
import { createElement, getElement, matchesFilter, renderTable, showView } from "./dom.js";
import { createConditionBadge, formatLabels, renderDepotTotals } from "./summary.js";

/** @type {Column<DepotSummary>[]} */
const columns = [
  { title: "Depot", render: (depot) => createElement("a", { href: `#/depots/${encodeURIComponent(depot.id)}` }, depot.id) },
  { title: "Condition", render: createConditionBadge },
  { title: "Load", render: createLoadBar },
  { title: "Exposure (A)", className: "number", render: (depot) => depot.exposure_amps },
  { title: "Cap (A)", className: "number", render: (depot) => depot.cap_amps },
  { title: "Chargers", className: "number", render: (depot) => depot.charger_count },
  { title: "Plugged", className: "number", render: (depot) => depot.plugged_count },
  { title: "Paused", className: "number", render: (depot) => depot.paused_count },
  { title: "Unresponsive", className: "number", render: (depot) => depot.unresponsive_count },
  { title: "Labels", render: (depot) => formatLabels(depot.labels) },
  { title: "Controller", render: (depot) => depot.owner ?? "" },
];

/** @returns {Refresh} */
export function showFleet() {
  showView("fleet-view");
  /** @type {DepotSummary[]} */
  let depots = [];
  const renderDepots = () => renderTable("#depots", columns, depots.filter((depot) => matchesFilter(depot.id, formatLabels(depot.labels))));
  getElement("#filter", HTMLInputElement).addEventListener("input", renderDepots);
  return async (signal) => {
    ({ depots } = /** @type {{depots: DepotSummary[]}} */ (await callAPI("depots", { signal })));
    renderDepotTotals(depots);
    renderDepots();
  };
}

import { callAPI, describeError, hasStatus } from "./api.js";
import { createLoadBar } from "./charts.js";
import { createCallout, createElement, renderContent, showView } from "./dom.js";
import { followEvents } from "./events.js";
import { filterRows } from "./filter.js";
import { formatLabels } from "./format.js";
import { bindParameter, getDepotURL } from "./navigation.js";
import { sleep, startPolling } from "./polling.js";
import { conditions, countSilent, createConditionBadge, describeOutage, formatFigure, hasFigures, renderDepotTotals } from "./summary.js";
import { renderTable } from "./table.js";

/** Typing an id causes one search, not one for each character. */
const searchDelayMs = 200;

/** @param {string} title @param {keyof DepotFigures} field @param {(depot: DepotSummary) => boolean} isLowerBound @returns {Column<DepotHeader>} */
function createFigureColumn(title, field, isLowerBound = () => false) {
  return { title, className: "number", render: (depot) => (hasFigures(depot) ? formatFigure(depot[field], isLowerBound(depot)) : "unknown") };
}

// The table has all depots that are offline.
const maxOutageCount = 5;

/** @type {Column<DepotHeader>[]} */
const columns = [
  { title: "Depot", className: "name", render: (depot) => createElement("a", { href: getDepotURL(depot.id) }, depot.id) },
  { title: "Condition", className: "state", render: createConditionBadge },
  { title: "Load", className: "load", render: (depot) => (hasFigures(depot) ? createLoadBar(depot) : "") },
  createFigureColumn("Exposure (A)", "exposure_amps"),
  createFigureColumn("Cap (A)", "cap_amps"),
  createFigureColumn("Chargers", "charger_count"),
  createFigureColumn("Charging", "charging_count", (depot) => countSilent((field) => depot[field]) > 0),
  createFigureColumn("Paused", "paused_count", (depot) => depot.connected_count === 0 && depot.charger_count > 0),
  createFigureColumn("Unresponsive", "unresponsive_count"),
  // Each of these columns appears once a depot has a count.
  { title: "Will be short", className: "number", render: (depot) => (hasFigures(depot) && depot.short_vehicle_count) || "" },
  { title: "Uncontrolled", className: "number", render: (depot) => (hasFigures(depot) && depot.uncontrolled_count) || "" },
  { title: "Faulty", className: "number", render: (depot) => (hasFigures(depot) && depot.faulty_count) || "" },
  { title: "Stale high readings", className: "number", render: (depot) => (hasFigures(depot) && depot.stale_high_reading_count) || "" },
  { title: "Labels", className: "text", render: (depot) => formatLabels(depot.labels) },
  { title: "Controller", className: "detail", render: (depot) => depot.owner ?? "" },
];

/** @param {AbortSignal} signal @param {string} chargerID @returns {Promise<Content[]>} A link to the charger, if it exists. */
async function findCharger(signal, chargerID) {
  if (!/^[^\s=]{1,128}$/.test(chargerID)) return [];
  await sleep(searchDelayMs, signal);
  try {
    /** @type {{depots: DepotHeader[]}} */
    const { depots } = await callAPI("depots", { query: { charger: chargerID }, signal });
    return depots.map(({ id }) => createElement("a", { href: getDepotURL(id, { filter: chargerID }) }, `Charger ${chargerID} is in depot ${id}`));
  } catch (error) {
    return [createElement("span", { class: "warning" }, `Chargers cannot be searched. ${describeError(error)}`)];
  }
}

/** @param {AbortSignal} signal @returns {Promise<void>} Resolves after the first result or failure. */
export function showFleet(signal) {
  showView("fleet-view", "Fleet");
  /** @type {PromiseWithResolvers<void>} */
  const firstRender = Promise.withResolvers();
  const filter = bindParameter("#filter", () => {
    void searchChargers();
    renderDepots(poller.value);
  });

  let search = new AbortController();
  let hasSearchResult = false;
  const searchChargers = async () => {
    search.abort();
    search = new AbortController();
    const searchSignal = AbortSignal.any([signal, search.signal]);
    renderContent("#charger-match");
    hasSearchResult = false;
    const content = await findCharger(searchSignal, filter.value.trim());
    if (searchSignal.aborted) return;
    renderContent("#charger-match", ...content);
    hasSearchResult = content.length > 0;
    renderDepots(poller.value);
  };

  /** @type {(depots: DepotHeader[] | undefined) => void} */
  const renderDepots = (depots) => {
    renderDepotTotals(depots);
    renderContent("#outages", ...(depots ?? []).filter((depot) => depot.outage).slice(0, maxOutageCount).map((depot) => createCallout("critical", describeOutage(depot))));
    const matches = depots && filterRows(depots, filter.value, ({ id, condition, labels }) => ({ names: [id, conditions[condition].name], labels }));
    const noMatchText = hasSearchResult ? "" : "No depot has this id or label. To find a charger, enter its whole id.";
    const emptyText = filter.value ? noMatchText : "There are no depots that this token may see.";
    renderTable("#depots", { columns, getKey: (depot) => depot.id, emptyText }, matches);
  };

  renderDepots(undefined);
  void searchChargers();
  void followEvents(signal, { type: "depot,charger,vehicle.at_risk,vehicle.risk_ended" });
  const poller = startPolling(signal, {
    name: "depots",
    followsEvents: true,
    load: async () => /** @type {{depots: DepotHeader[]}} */ (await callAPI("depots", { signal })).depots,
    render: (depots) => firstRender.resolve(renderDepots(depots)),
    describeError: (error) => (hasStatus(error, 503) ? "This api node is cut off from the store. Use another one." : ""),
  });
  return firstRender.promise;
}

import { callAPI } from "./api.js";
import { createExposurePlot, createLoadBar } from "./charts.js";
import { createBadge, createElement, getElement, matchesFilter, renderTable, showView } from "./dom.js";
import { connectRules } from "./rules.js";
import { createConditionBadge, renderDepotTotals } from "./summary.js";

/** @typedef {CircuitStatus & {depth: number}} CircuitRow */

/** @type {Column<CircuitRow>[]} */
const circuitColumns = [
  { title: "Circuit", render: (circuit) => createElement("span", { class: "indent" }, "    ".repeat(circuit.depth) + circuit.id) },
  { title: "Load", render: createLoadBar },
  { title: "Exposure (A)", className: "number", render: (circuit) => circuit.exposure_amps },
  { title: "Cap (A)", className: "number", render: (circuit) => circuit.cap_amps },
  { title: "Rating (A)", className: "number", render: (circuit) => circuit.rating_amps },
  { title: "Capped by", className: "text", render: (circuit) => circuit.cap_rule ?? "" },
];

/** @type {Column<ChargerStatus>[]} */
const chargerColumns = [
  { title: "Charger", render: (charger) => charger.id },
  { title: "Circuit", render: (charger) => charger.circuit },
  { title: "State", render: (charger) => createBadge(...getChargerState(charger)) },
  { title: "Limit (A)", className: "number", render: (charger) => charger.limit_amps },
  { title: "Target (A)", className: "number", render: (charger) => charger.target_amps },
  { title: "Offline (A)", className: "number", render: (charger) => charger.fallback_amps || createBadge("warning", "no charge") },
  { title: "Explanation", className: "text", render: (charger) => charger.explanation },
];

/** @param {ChargerStatus} charger @returns {[Severity, string]} */
function getChargerState(charger) {
  if (!charger.connected) return ["critical", "disconnected"];
  if (!charger.responsive) return ["critical", "unresponsive"];
  if (charger.draining) return ["warning", "draining"];
  if (charger.demand_max_amps === 0) return ["muted", "idle"];
  if (charger.pending_increase) return ["warning", "waiting"];
  return charger.limit_amps === 0 ? ["warning", "paused"] : ["ok", "charging"];
}

/** @param {CircuitStatus[]} circuits @returns {CircuitRow[]} The circuits in depth-first order. */
function flattenTree(circuits) {
  const children = Map.groupBy(circuits, (circuit) => circuit.parent ?? "");
  /** @type {(parent: string, depth: number) => CircuitRow[]} */
  const listBelow = (parent, depth) =>
    (children.get(parent) ?? []).flatMap((circuit) => [{ ...circuit, depth }, ...listBelow(circuit.id, depth + 1)]);
  return listBelow("", 0);
}

/** @param {string} id @param {Identity} identity @returns {Refresh} */
export function showDepot(id, identity) {
  showView("depot-view");
  const title = getElement("#title", HTMLElement);
  title.textContent = id;
  const onlyNoFallback = getElement("#only-no-fallback", HTMLInputElement);
  /** @type {ChargerStatus[]} */
  let chargers = [];
  /** @type {(charger: ChargerStatus) => boolean} */
  const isShown = (charger) => matchesFilter(charger.id, charger.circuit) && (!onlyNoFallback.checked || charger.fallback_amps === 0);
  const renderChargers = () => renderTable("#chargers", chargerColumns, chargers.filter(isShown));
  onlyNoFallback.addEventListener("input", renderChargers);
  getElement("#filter", HTMLInputElement).addEventListener("input", renderChargers);
  const renderRules = connectRules(identity);

  return async (signal) => {
    /** @type {DepotStatus} */
    const depot = await callAPI(`depots/${encodeURIComponent(id)}/status`, { signal });
    title.replaceChildren(id, createConditionBadge(depot));
    renderDepotTotals([depot]);
    const current = { age_ms: 0, cap_amps: depot.cap_amps, exposure_amps: depot.exposure_amps };
    getElement("#plot", HTMLElement).replaceChildren(createExposurePlot([...depot.samples, current], depot.rating_amps));
    renderTable("#circuits", circuitColumns, flattenTree(depot.circuits));
    renderRules(depot);
    chargers = depot.chargers;
    renderChargers();
  };
}

// What the fleet view and the depot view both show of a depot's summary.

import { createBadge, formatNumber, renderTotals } from "./dom.js";

/** @type {Record<DepotSummary["condition"], [Severity, string]>} */
const conditions = {
  no_owner: ["critical", "no controller"],
  unconfirmed: ["critical", "store unreachable"],
  over_cap: ["critical", "cap not enforced"],
  unresponsive: ["warning", "chargers unresponsive"],
  draining: ["warning", "chargers draining"],
  paused: ["warning", "vehicles paused"],
  ok: ["ok", "ok"],
};

/** @param {DepotSummary} depot @returns {HTMLElement} */
export function createConditionBadge(depot) {
  return createBadge(...conditions[depot.condition]);
}

/** @param {Record<string, string>} labels @returns {string} */
export function formatLabels(labels = {}) {
  return Object.entries(labels).map((entry) => entry.join("=")).join(", ");
}

/** @param {DepotSummary[]} depots */
export function renderDepotTotals(depots) {
  /** @type {(getValue: (depot: DepotSummary) => number) => number} */
  const sum = (getValue) => depots.reduce((total, depot) => total + getValue(depot), 0);
  /** @type {(part: number, whole: number) => string} */
  const formatShare = (part, whole) => `${formatNumber(part)} / ${formatNumber(whole)}`;
  const [chargerCount, connectedCount] = [sum((depot) => depot.charger_count), sum((depot) => depot.connected_count)];
  const [pluggedCount, pausedCount] = [sum((depot) => depot.plugged_count), sum((depot) => depot.paused_count)];
  renderTotals([
    { label: "exposure / cap (A)", value: formatShare(sum((depot) => depot.exposure_amps), sum((depot) => depot.cap_amps)) },
    { label: "vehicles charging", value: formatShare(pluggedCount - pausedCount, pluggedCount), severity: pausedCount > 0 && "warning" },
    { label: "chargers connected", value: formatShare(connectedCount, chargerCount), severity: connectedCount < chargerCount && "warning" },
    { label: "would not charge offline", value: sum((depot) => depot.no_fallback_count) },
  ]);
}

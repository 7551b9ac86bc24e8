// What the fleet view and the depot view both show of a depot's summary.

import { createBadge } from "./dom.js";
import { formatCount, formatNumber, sumBy } from "./format.js";
import { renderTotals } from "./table.js";

/** @type {Record<DepotSummary["condition"], {severity: Severity, name: string, explanation: string}>} */
export const conditions = {
  no_owner: { severity: "critical", name: "no controller", explanation: "" },
  offline: { severity: "critical", name: "site offline", explanation: "" },
  stopped: {
    severity: "critical", name: "controller fault",
    explanation: "This depot's controller has stopped serving it after an internal error, so the figures are old and chargers fall to their offline current. Restart that controller.",
  },
  unconfirmed: {
    severity: "critical", name: "store unreachable",
    explanation: "This depot's controller cannot reach the store, so no rule can change and chargers fall to their offline current when their leases end.",
  },
  over_cap: { severity: "critical", name: "cap not enforced", explanation: "Chargers may still draw more than a cap or a rating allows." },
  restored: {
    severity: "critical", name: "restore not confirmed",
    explanation: "The store was restored from an older state, so recent rules and ratings may be missing. No limit rises until an admin runs “ampgrant cluster confirm”.",
  },
  unresponsive: { severity: "warning", name: "chargers unresponsive", explanation: "" },
  faulty: { severity: "warning", name: "chargers faulty", explanation: "" },
  short: { severity: "warning", name: "vehicles will be short", explanation: "" },
  draining: { severity: "warning", name: "chargers draining", explanation: "" },
  paused: { severity: "warning", name: "vehicles paused", explanation: "" },
  ok: { severity: "ok", name: "ok", explanation: "" },
};

/** @param {DepotHeader} depot @returns {HTMLElement} */
export function createConditionBadge({ condition }) {
  return createBadge(conditions[condition].severity, conditions[condition].name);
}

/** @param {DepotHeader} depot @returns {string} Empty unless the store does not hear from the depot's site node. */
export function describeOutage({ id, outage }) {
  if (!outage) return "";
  return `${id} has been offline since ${new Date(outage.since).toLocaleString()}, and may draw ${formatNumber(outage.max_amps)} A. No new rule reaches it until its site node is heard again.`;
}

/** @param {DepotHeader} depot @returns {depot is DepotSummary} False if they are absent, or from the time at which its controller stopped. */
export function hasFigures(depot) {
  return "exposure_amps" in depot && depot.condition !== "stopped";
}

/** @param {number} value @param {boolean} isLowerBound @param {string} unit @returns {string} */
export function formatFigure(value, isLowerBound, unit = "") {
  if (isLowerBound && value === 0) return "unknown";
  return `${isLowerBound ? "≥ " : ""}${formatNumber(value)} ${unit}`.trim();
}

/** @typedef {(field: keyof DepotFigures) => number} Sum */

/** @param {Sum} sum @returns {number} */
function countDisconnected(sum) {
  return sum("charger_count") - sum("connected_count");
}

/** @param {Sum} sum @returns {number} The chargers whose vehicles are not known. A disconnected one is unresponsive too, unless its controller has only just started. */
export function countSilent(sum) {
  return Math.max(countDisconnected(sum), sum("unresponsive_count"));
}

/** @type {{label: string, field: keyof DepotFigures, unit?: string, describe: (sum: Sum) => {note: string, isLow?: boolean, isLowerBound?: boolean}}[]} */
const totals = [
  { label: "Exposure", field: "exposure_amps", unit: "A", describe: (sum) => ({ note: `of a cap of ${formatNumber(sum("cap_amps"))} A` }) },
  {
    label: "Vehicles charging",
    field: "charging_count",
    describe(sum) {
      const isLow = sum("charging_count") < sum("plugged_count");
      if (countSilent(sum) === 0) return { note: `of ${formatNumber(sum("plugged_count"))} plugged in`, isLow };
      return { note: `unknown at ${formatCount(countSilent(sum), countSilent(sum) > countDisconnected(sum) ? "unresponsive charger" : "disconnected charger")}`, isLow, isLowerBound: true };
    },
  },
  {
    label: "Chargers connected",
    field: "connected_count",
    describe: (sum) => ({ note: `of ${formatNumber(sum("charger_count"))}`, isLow: countDisconnected(sum) > 0 }),
  },
  {
    label: "Would not charge offline",
    field: "no_fallback_count",
    // A controller counts the chargers that have not reported to it.
    describe: (sum) => ({ note: `of ${formatCount(sum("charger_count"), "charger")}${countDisconnected(sum) > 0 ? "; may include disconnected ones" : ""}` }),
  },
];

/** @param {DepotHeader[] | undefined} depots Undefined if they are not known. */
export function renderDepotTotals(depots) {
  if (!depots) return renderTotals(totals.map(({ label }) => ({ label, value: "unknown", severity: "muted" })));
  const knownDepots = depots.filter(hasFigures);
  const unknownCount = depots.length - knownDepots.length;
  /** @type {Sum} */
  const sum = (field) => sumBy(knownDepots, (depot) => depot[field]);
  renderTotals(
    totals.map(({ label, field, unit, describe }) => {
      const { note, isLow = false, isLowerBound = false } =
        unknownCount === 0 ? describe(sum) : { note: `unknown in ${formatCount(unknownCount, "depot")}`, isLow: true, isLowerBound: true };
      return { label, value: formatFigure(sum(field), isLowerBound, unit), note, severity: isLow && "warning" };
    }),
  );
}

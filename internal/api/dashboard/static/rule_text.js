// The parts of a rule, and how the page words them.

import { formatLabels, formatNumber, formatSentence } from "./format.js";
import { formatInstant, hasPassed } from "./time.js";

/** In order of precedence. */
export const tiers = ["safety", "utility", "operator"];

/** @param {Identity} identity @returns {string[]} */
export function listWritableTiers(identity) {
  return tiers.filter((tier) => identity.role === "admin" || identity.role === tier);
}

/** @param {Scope} scope @returns {ScopeKind} */
export function getScopeKind(scope) {
  if (scope.charger) return "charger";
  if (scope.circuit) return "circuit";
  if (scope.depot) return "depot";
  return scope.labels ? "labels" : "fleet";
}

/** @param {Scope} scope @returns {boolean} */
export function spansDepots(scope) {
  return ["labels", "fleet"].includes(getScopeKind(scope));
}

/** @param {Scope} scope @returns {string} Says what a cap on a sum adds up. */
function describeSum(scope) {
  if (spansDepots(scope)) return " in each depot";
  return scope.charger ? "" : " in total";
}

/**
 * Every effect that a rule can have. The form, the list and the review need
 * nothing else for a new one.
 * @type {Effect[]}
 */
export const effects = [
  {
    field: "max_amps", label: "Cap the current", unit: "A", minimum: 0, maximum: 100_000, isCap: true,
    describe: (value, scope) => `at most ${value} A${describeSum(scope)}`,
  },
  {
    field: "max_percent", label: "Cap at a share of the rating", unit: "%", minimum: 0, maximum: 100, isCap: true,
    describe: (value, scope) => `at most ${value}% of the rating${describeSum(scope)}`,
  },
  {
    field: "max_watts", label: "Cap the power", unit: "W", minimum: 0, maximum: 2_000_000_000, isCap: true,
    describe: (value, scope) => `at most ${value}${describeSum(scope)}`,
  },
  {
    field: "total_max_amps", label: "Cap the current of the depots together", unit: "A", minimum: 0, maximum: 100_000_000, isCap: true, isTotal: true,
    describe: (value) => `at most ${value} A for the depots together`,
  },
  {
    field: "total_max_watts", label: "Cap the power of the depots together", unit: "W", minimum: 0, maximum: 2_000_000_000, isCap: true, isTotal: true,
    describe: (value) => `at most ${value} for the depots together`,
  },
  {
    field: "charger_max_amps", label: "Cap each charger", unit: "A", minimum: 0, maximum: 1000, isCap: true,
    describe: (value) => `at most ${value} A for each charger`,
  },
  {
    field: "priority", label: "Set the priority", unit: "", minimum: -100, maximum: 100, tier: "operator",
    describe: (value) => `priority ${value}`,
  },
  {
    field: "floor_amps", label: "Give each charger a floor", unit: "A", minimum: 0, maximum: 1000, tier: "operator",
    describe: (value) => `a floor of ${value} A for each charger`,
  },
];

/** @param {Partial<RuleBody>} rule @returns {[Effect, number][]} */
export function listEffects(rule) {
  return effects.flatMap((effect) => {
    const value = rule[effect.field];
    return typeof value === "number" ? [[effect, value]] : [];
  });
}

/** @param {RuleBody} rule @returns {[Effect, number][]} */
export function listCaps(rule) {
  return listEffects(rule).filter(([effect]) => effect.isCap);
}

/** @param {Effect} effect @param {number} value @returns {string} Only a power has its unit. That is kW unless it needs three decimals, which read as thousands. */
export function formatValue({ unit }, value) {
  if (unit !== "W") return formatNumber(value);
  return value >= 1000 && value % 10 === 0 ? `${formatNumber(value / 1000)} kW` : `${formatNumber(value)} W`;
}

/** @param {RuleBody} rule @returns {string} */
export function describeEffects(rule) {
  return listEffects(rule).map(([effect, value]) => effect.describe(formatValue(effect, value), rule.scope)).join(", ");
}

/** @param {Scope} scope @returns {string} */
export function describeScope(scope) {
  return {
    charger: `charger ${scope.charger}`,
    circuit: `circuit ${scope.circuit} of depot ${scope.depot}`,
    depot: `the whole depot ${scope.depot}`,
    labels: `all depots with ${formatLabels(scope.labels)}`,
    fleet: "all depots",
  }[getScopeKind(scope)];
}

/** @param {RuleBody} rule @param {Depot | undefined} depot @returns {string} */
function describeDailyWindow({ daily, scope }, depot) {
  if (!daily) return "";
  const days = daily.weekdays?.map((day) => day.charAt(0).toUpperCase() + day.slice(1)).join(", ") ?? "daily";
  const nextDay = daily.end <= daily.start ? " the next day" : "";
  return `${days} ${daily.start} to ${daily.end}${nextDay}, ${describeLocalZone(scope, depot)}`;
}

/** @param {Scope} scope @param {Depot | undefined} depot The one whose page is open. @returns {string} */
function describeLocalZone(scope, depot) {
  if (spansDepots(scope)) return `in each depot's time${depot ? ` (here ${getTimeZone(depot)})` : ""}`;
  const isInDepot = scope.depot === depot?.id || depot?.chargers?.some(({ id }) => id === scope.charger);
  return depot && isInDepot ? `${getTimeZone(depot)} time` : "in its depot's time";
}

/** @param {Depot | undefined} depot @returns {string} */
export function getTimeZone(depot) {
  return depot?.time_zone ?? "UTC";
}

/** @param {RuleBody} rule @param {Depot | undefined} depot @param {string} timeZone For the dates. @returns {string} */
export function describeSchedule(rule, depot, timeZone = getTimeZone(depot)) {
  return [
    describeDailyWindow(rule, depot),
    rule.start_time && `${hasPassed(rule.start_time) ? "started" : "from"} ${formatInstant(rule.start_time, timeZone)}`,
    rule.end_time ? `${hasPassed(rule.end_time) ? "ended" : "until"} ${formatInstant(rule.end_time, timeZone)}` : "until lifted",
  ].filter(Boolean).join("; ");
}

/** @param {RuleBody} rule @returns {string} */
export function summarizeRule(rule) {
  return formatSentence(`${describeEffects(rule)}, on ${describeScope(rule.scope)}`);
}

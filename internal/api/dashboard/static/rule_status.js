// Whether a rule holds, what blocks it, and whether waiting will help.

import { callAPI } from "./api.js";
import { createBadge, createNote } from "./dom.js";
import { formatList, formatNumber, sumBy } from "./format.js";

const maxNamedCount = 5;

/** @type {Record<RuleStatus["status"], [Severity, string]>} */
const badges = {
  saved: ["warning", "not confirmed"],
  blocked: ["critical", "not enforced"],
  enforced: ["ok", "enforced"],
  scheduled: ["info", "scheduled"],
  inactive: ["muted", "inactive"],
  superseded: ["muted", "replaced"],
};

/** @param {string[]} ids At most 100. @param {RequestOptions} options @returns {Promise<Map<string, RuleStatus>>} */
export async function fetchRuleStatuses(ids, { query, signal }) {
  if (ids.length === 0) return new Map();
  /** @type {{statuses: RuleStatus[]}} */
  const { statuses } = await callAPI("rules:status", { query: { ...query, ids: ids.join(",") }, signal });
  return new Map(statuses.map((status) => [status.id, status]));
}

/** @param {RuleBody} rule @param {PendingDepot} depot @returns {boolean} Whether the blockers' fallbacks fit the rule. */
function isResolvedByExpiry(rule, { blockers = [], excess_amps: excessAmps = 0 }) {
  const exceedsChargerCap = blockers.some((blocker) => blocker.fallback_amps > (rule.charger_max_amps ?? Infinity));
  return !exceedsChargerCap && sumBy(blockers, (blocker) => blocker.exposure_amps - blocker.fallback_amps) >= excessAmps;
}

/** @param {RuleBody} rule @param {PendingDepot[]} depots @returns {string[]} */
function explainBlockers(rule, depots) {
  if (depots.length === 0) return [];
  const blockers = depots.flatMap((depot) => depot.blockers ?? []).toSorted((a, b) => b.excess_amps - a.excess_amps);
  const names = blockers.map((blocker) => `${blocker.charger} (${blocker.exposure_amps} A)`);
  const excess = `${formatNumber(sumBy(depots, (depot) => depot.excess_amps ?? 0))} A too much`;
  if (blockers.length === 0) return [`${excess}.`];
  const waitSeconds = Math.ceil(blockers.reduce((latest, blocker) => Math.max(latest, blocker.lease_remaining_ms), 0) / 1000);
  const advice = depots.every((depot) => isResolvedByExpiry(rule, depot))
    ? `Waiting will help: their leases end within ${waitSeconds} s.`
    : "Waiting will not help unless they answer, because their offline current is too high. Reconnect them, or have them isolated.";
  return [`${excess}. Not yet cut: ${formatList(names, maxNamedCount)}.`, advice];
}

/** @param {RuleStatus} status @returns {string[]} */
function explainSecured({ secured, unsecured_depots: depots = [] }) {
  if (secured === undefined) return [];
  if (secured) return ["Secured: it will hold from its start, even through an outage."];
  const chargers = depots.flatMap((depot) => depot.unconfirmed_chargers ?? []);
  if (chargers.length === 0) return ["Not secured yet. Chargers are told from 25 h before the start."];
  return [`Not secured. Not confirmed by ${formatList(chargers, maxNamedCount)}.`];
}

/** @param {RuleBody} rule @param {RuleStatus} status @returns {string[]} */
function explainStatus(rule, status) {
  if (status.status === "inactive") return ["It has ended, or its scope matches nothing."];
  const { saved = [], blocked = [] } = Object.groupBy(status.pending_depots ?? [], (depot) => depot.status);
  const sentences = explainBlockers(rule, blocked);
  if (saved.length > 0) {
    const depots = formatList(saved.map((depot) => depot.id), maxNamedCount);
    sentences.push(`Saved, but no controller reports on it for ${depots}. If this lasts, check the cluster.`);
  }
  return [...sentences, ...explainSecured(status)];
}

/** @param {RuleBody} rule @param {RuleStatus | undefined} status Undefined if it is not known. @returns {Content[]} */
export function createRuleStatus(rule, status) {
  if (!status) return [createBadge("muted", "status unknown")];
  return [createBadge(...badges[status.status]), ...explainStatus(rule, status).map(createNote)];
}

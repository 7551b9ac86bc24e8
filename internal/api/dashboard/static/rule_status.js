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
  const statusesByID = new Map(statuses.map((status) => [status.id, status]));
  // A total that this depot keeps is blocked by others, which only the whole status names.
  const blockedElsewhere = query?.depot ? statuses.filter((status) => status.status === "blocked" && !status.pending_depots) : [];
  for (const [id, whole] of await fetchRuleStatuses(blockedElsewhere.map((status) => status.id), { signal })) statusesByID.set(id, { ...whole, isBlockedElsewhere: whole.status === "blocked" });
  return statusesByID;
}

/** @param {Blocker} blocker @returns {boolean} Whether the charger works, and only needs time. */
function isHealthy({ reason }) {
  return reason === "settling" || reason === "unacknowledged";
}

/** @param {RuleBody} rule @param {PendingDepot} depot @returns {Blocker[]} Those that block the rule even after their leases have ended. */
function listLastingBlockers(rule, { blockers = [], excess_amps: excessAmps = 0 }) {
  const releasedAmps = sumBy(blockers, (blocker) => blocker.exposure_amps - (isHealthy(blocker) ? 0 : blocker.fallback_amps));
  const allowedAmps = releasedAmps < excessAmps ? 0 : (rule.charger_max_amps ?? Infinity);
  return blockers.filter((blocker) => !isHealthy(blocker) && blocker.fallback_amps > allowedAmps);
}

/** @param {RuleBody} rule @returns {boolean} */
function isTotal(rule) {
  return rule.total_max_amps !== undefined || rule.total_max_watts !== undefined;
}

/** Blockers on different phases cannot make up for each other. @param {PendingDepot} depot @returns {boolean} Whether the leases' ends suffice on any wiring. */
function isReleaseSufficient({ blockers = [], excess_amps: excessAmps = 0 }) {
  return blockers.every((blocker) => isHealthy(blocker) || blocker.exposure_amps - blocker.fallback_amps >= Math.min(blocker.excess_amps, excessAmps));
}

/** @param {Blocker[]} blockers @returns {string} */
function formatChargers(blockers) {
  return formatList(blockers.map((blocker) => blocker.charger), maxNamedCount);
}

/** @param {RuleBody} rule @param {PendingDepot[]} depots @returns {string[]} */
function explainBlockers(rule, depots) {
  if (depots.length === 0) return [];
  const blockers = depots.flatMap((depot) => depot.blockers ?? []).toSorted((a, b) => b.excess_amps - a.excess_amps);
  const names = blockers.map((blocker) => `${blocker.charger} (${blocker.exposure_amps} A)`);
  const excess = `${formatNumber(sumBy(depots, (depot) => depot.excess_amps ?? 0))} A too much`;
  if (blockers.length === 0) return [`${excess}.`];
  const sentences = [`${excess}. Not yet cut: ${formatList(names, maxNamedCount)}.`];
  const [healthy, failed] = [blockers.filter(isHealthy), blockers.filter((blocker) => !isHealthy(blocker))];
  // A total is divided again whenever a lease ends in any depot, so its present budgets do not show which blockers last.
  const lasting = isTotal(rule) ? [] : depots.flatMap((depot) => listLastingBlockers(rule, depot));
  const { unreachable, uncontrolled } = Object.groupBy(lasting, (blocker) => blocker.reason);
  if (unreachable) sentences.push(`Waiting will not help, because the offline current is too high. Reconnect ${formatChargers(unreachable)}, or have them isolated.`);
  if (uncontrolled) sentences.push(`Waiting will not help. Connected, but not following limits: ${formatChargers(uncontrolled)}. Have them repaired or isolated.`);
  if (failed.length > 0 && !unreachable && !uncontrolled) {
    const waitSeconds = Math.ceil(failed.reduce((latest, blocker) => Math.max(latest, blocker.lease_remaining_ms), 0) / 1000);
    const leases = `the leases of ${formatChargers(failed)} end within ${waitSeconds} s`;
    const lastingAdvice = `If it is still exceeded once all leases have ended, reconnect or repair ${formatChargers(failed)}, or have them isolated.`;
    if (depots.every(isReleaseSufficient)) sentences.push(`Waiting will help: ${leases}.`);
    else if (isTotal(rule)) sentences.push(`Waiting may help: ${waitSeconds > 0 ? `${leases}, and ` : ""}each end of a lease divides the total again. ${lastingAdvice}`);
    else sentences.push(`Waiting may not help: ${leases}, but their offline currents must then fit on each phase.`);
  }
  if (healthy.length > 0) sentences.push(`No action is needed for ${formatChargers(healthy)}, where the cut is in progress.`);
  return sentences;
}

/** @param {RuleStatus} status @returns {string[]} */
function explainBaseLoad({ base_load_excesses: excesses = [] }) {
  const circuits = excesses.map(({ depot, circuit, base_load_amps: amps, cap_amps: capAmps, source }) =>
    `${amps} A ${source === "reading" ? "measured" : "assumed"} against ${capAmps} A on ${circuit} of ${depot}`);
  return circuits.length > 0 ? [`The base load alone is above the cap, which no cut of chargers can change: ${formatList(circuits, maxNamedCount)}.`] : [];
}

/** @param {RuleStatus} status @returns {string[]} */
function explainSecured({ secured, unsecured_depots: depots = [], base_load_excesses: excesses }) {
  if (secured === undefined) return [];
  if (secured && excesses) return ["Secured for the chargers only."];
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
  if (status.isBlockedElsewhere) {
    const depots = formatList((status.pending_depots ?? []).map((depot) => depot.id), maxNamedCount);
    sentences.unshift(`This depot keeps its part. The total waits for ${depots || "depots that this token may not see"}.`);
  }
  if (saved.length > 0) {
    const depots = formatList(saved.map((depot) => depot.id), maxNamedCount);
    sentences.push(`Saved, but no controller reports on it for ${depots}. If this lasts, check the cluster.`);
  }
  return [...sentences, ...explainBaseLoad(status), ...explainSecured(status)];
}

/** @param {RuleBody} rule @param {RuleStatus | undefined} status Undefined if it is not known. @returns {Content[]} */
export function createRuleStatus(rule, status) {
  if (!status) return [createBadge("muted", "status unknown")];
  const isExceeded = status.status === "enforced" && status.base_load_excesses;
  return [isExceeded ? createBadge("critical", "exceeded by base load") : createBadge(...badges[status.status]), ...explainStatus(rule, status).map(createNote)];
}

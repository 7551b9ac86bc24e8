// What a write would do, for the user to confirm.

import { getChargerState, isControlled, listChargersInScope } from "./depot_status.js";
import { createBadge, createCallout, createElement, createNote } from "./dom.js";
import { formatCount, formatList } from "./format.js";
import { listLoosenings } from "./rule_loosening.js";
import { describeEffects, describeSchedule, describeScope, listCaps, spansDepots } from "./rule_text.js";
import { describeFuture, describePresent, liftsActiveRule } from "./rule_timing.js";
import { createTable } from "./table.js";

const maxListedCount = 500;
const maxNamedCount = 5;

/** The API lists the most affected first. @type {Table<TargetChange>} */
const changeTable = {
  getKey: (change) => change.charger,
  emptyText: "",
  columns: [
    { title: "Charger", render: (change) => change.charger },
    { title: "Target", className: "number", render: (change) => `${change.old_target_amps} → ${change.new_target_amps} A` },
    { title: "Vehicle", render: (change) => createBadge(...classifyChange(change)) },
  ],
};

/** @param {TargetChange} change @returns {[Severity, string]} */
function classifyChange({ plugged, paused_first: isPausedFirst, old_target_amps: oldAmps, new_target_amps: newAmps }) {
  if (!plugged) return ["muted", "none"];
  if (newAmps === 0) return ["critical", "paused"];
  if (isPausedFirst) return ["critical", "paused until the others have slowed"];
  if (oldAmps === 0) return ["ok", "resumed"];
  return newAmps < oldAmps ? ["warning", "slower"] : ["ok", "faster"];
}

/** @param {Rule} rule @param {Depot | undefined} depot @param {string | undefined} timeZone @returns {HTMLElement} */
export function createRuleSummary(rule, depot, timeZone) {
  const terms = {
    Effect: describeEffects(rule),
    "Applies to": describeScope(rule.scope),
    When: describeSchedule(rule, depot, timeZone),
    Tier: `${rule.tier}, which ${rule.tier} and admin tokens can lift`,
    Reason: rule.reason,
  };
  return createElement(
    "dl",
    {},
    ...Object.entries(terms).flatMap(([term, text]) => (text ? [createElement("dt", {}, term), createElement("dd", {}, text)] : [])),
  );
}

/** @param {Partial<Rule>} initial What the form was opened with. @param {Rule} rule @param {Depot | undefined} depot @returns {Content[]} */
export function createReplacementNotes(initial, rule, depot) {
  if (initial.version === undefined) return [];
  const saved = /** @type {Rule} */ (initial);
  const text = `This replaces the ${saved.tier} rule: ${describeEffects(saved)}, on ${describeScope(saved.scope)}, ${describeSchedule(saved, depot)}.`;
  const loosenings = listLoosenings(saved, rule);
  if (loosenings.length === 0) return [createCallout(saved.tier === "safety" ? "warning" : "muted", text)];
  return [createCallout("critical", text, createElement("strong", {}, " The edit may weaken a limit. "), loosenings.join(" "))];
}

/** @param {Rule} rule @param {string} depotID Of the open page. @returns {Content[]} */
export function createLiftWarnings(rule, depotID) {
  return [
    rule.tier === "safety" ? createCallout("warning", "This is a safety rule. Lift it only once its cause is gone.") : "",
    spansDepots(rule.scope) ? createCallout("warning", `This lifts the rule in ${describeScope(rule.scope)}, not only in ${depotID}.`) : "",
  ];
}

/** @param {Rule} rule @param {DepotStatus | undefined} depot @returns {Content} Names the chargers on which a cap would have no effect for now. */
export function createControlWarning(rule, depot) {
  const chargers = depot && listCaps(rule).length > 0 ? listChargersInScope(depot, rule.scope) : [];
  const names = chargers.filter((charger) => !isControlled(charger) && charger.exposure_amps > 0).map((charger) => `${charger.id} (${getChargerState(charger)[1]})`);
  return names.length > 0 ? createCallout("warning", `At the moment no rule can cut ${formatList(names, maxNamedCount)}. Check the rule's status after saving.`) : "";
}

/**
 * @typedef {object} Phase
 * @property {"Now" | "Later"} title
 * @property {string[]} sentences
 * @property {TargetChanges} [effect]
 * @property {boolean} [isLift] Whether an edit lifts an active rule.
 */

/** @param {Phase} phase @returns {HTMLElement} */
function createPhaseSummary({ title, sentences, effect, isLift }) {
  const pausedCount = effect?.paused_count ?? 0;
  const callout = createCallout(pausedCount > 0 || isLift ? "critical" : "", sentences.join(" "));
  if (effect) {
    const pauses = createElement("strong", {}, ` ${pausedCount > 0 ? formatCount(pausedCount, "vehicle") : "No vehicle"} would be paused. `);
    callout.append(pauses, describeOtherChanges(effect.target_changes ?? []));
  }
  return createElement("section", { id: `effect-${title.toLowerCase()}` }, createElement("h3", {}, title), callout);
}

/** @param {Phase} phase @returns {Content[]} */
function createChangeList({ title, effect }) {
  const changes = effect?.target_changes ?? [];
  if (changes.length === 0) return [];
  const selection = changes.length > maxListedCount ? `These are the ${maxListedCount} most affected:` : "The most affected come first:";
  return [
    createNote(`${title}, ${formatCount(changes.length, "target")} would change. ${selection}`),
    createElement("div", { class: "changes", tabindex: 0, role: "region", "aria-label": `${title}: changed targets` }, createTable(changeTable, changes.slice(0, maxListedCount))),
  ];
}

/** @param {TargetChange[]} changes @returns {string} Counts all but the pauses. */
function describeOtherChanges(changes) {
  if (changes.length === 0) return "No target would change with the vehicles that are plugged in now.";
  const counts = Object.groupBy(changes, (change) => classifyChange(change)[1]);
  const sentences = Object.entries({ slower: "would charge slower", faster: "would charge faster", resumed: "would resume" })
    .flatMap(([kind, text]) => (counts[kind] ? [`${formatCount(counts[kind].length, "vehicle")} ${text}.`] : []));
  const depotCount = new Set(changes.map((change) => change.depot)).size;
  if (depotCount > 1) sentences.push(`Targets would change in ${depotCount} depots.`);
  return sentences.join(" ");
}

/** @param {Write} write @param {WriteResult} preview @returns {Content[]} What the write does now, and what happens later. */
export function createPreview({ rule, method }, preview) {
  const { immediate, at_start: atStart, schedules = [] } = preview;
  const future = describeFuture(rule, schedules);
  if (immediate) future.push("Its effect then is not known, because vehicles and other rules may change. If it were active now:");
  /** @type {Phase[]} */
  const phases = [{ title: "Now", sentences: describePresent(rule, schedules), effect: immediate ?? preview, isLift: method === "PUT" && liftsActiveRule(schedules) }];
  if (future.length > 0) phases.push({ title: "Later", sentences: future, effect: atStart });
  // A list between the two summaries would push the second out of view.
  return [...phases.map(createPhaseSummary), ...phases.flatMap(createChangeList)];
}

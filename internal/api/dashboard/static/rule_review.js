// What a write would do, for the user to confirm.

import { createBadge, createElement, createNote } from "./dom.js";
import { formatCount } from "./format.js";
import { describeEffects, describeSchedule, describeScope } from "./rule_text.js";
import { createTable } from "./table.js";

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
function classifyChange({ plugged, old_target_amps: oldAmps, new_target_amps: newAmps }) {
  if (!plugged) return ["muted", "none"];
  if (newAmps === 0) return ["critical", "paused"];
  if (oldAmps === 0) return ["ok", "resumed"];
  return newAmps < oldAmps ? ["warning", "slower"] : ["ok", "faster"];
}

/** @param {Rule} rule @param {Depot | undefined} depot @param {string | undefined} timeZone @returns {HTMLElement} */
export function createRuleSummary(rule, depot, timeZone) {
  const terms = {
    Effect: describeEffects(rule),
    "Applies to": describeScope(rule.scope),
    When: describeSchedule(rule, depot, timeZone),
    Tier: rule.tier,
    Reason: rule.reason,
  };
  return createElement(
    "dl",
    {},
    ...Object.entries(terms).flatMap(([term, text]) => (text ? [createElement("dt", {}, term), createElement("dd", {}, text)] : [])),
  );
}

/** @param {Rule} saved @param {Depot | undefined} depot @returns {HTMLElement} */
export function createReplacementNote(saved, depot) {
  const text = `This replaces the ${saved.tier} rule: ${describeEffects(saved)}, on ${describeScope(saved.scope)}, ${describeSchedule(saved, depot)}.`;
  return createElement("p", { class: saved.tier === "safety" ? "callout warning" : "callout muted" }, text);
}

/** @param {Write} write @param {WriteResult} preview @returns {Content[]} */
export function createPreview({ rule, method }, { target_changes: changes = [], paused_count: pausedCount = 0 }) {
  const isScheduled = method === "PUT" && Boolean(rule.start_time ?? rule.daily);
  const counts = Object.groupBy(changes, (change) => classifyChange(change)[1]);
  const others = Object.entries({ slower: "would charge slower", faster: "would charge faster", resumed: "would resume" })
    .flatMap(([kind, text]) => (counts[kind] ? [`${formatCount(counts[kind].length, "vehicle")} ${text}.`] : []));
  const depotCount = new Set(changes.map((change) => change.depot)).size;
  if (depotCount > 1) others.push(`Targets would change in ${depotCount} depots.`);
  if (changes.length === 0) others.push("No target would change with the vehicles that are plugged in now.");
  return [
    createElement(
      "p",
      { class: pausedCount > 0 ? "callout critical" : "callout" },
      isScheduled ? "If it were active now: " : "",
      createElement("strong", {}, `${pausedCount > 0 ? formatCount(pausedCount, "vehicle") : "No vehicle"} would be paused. `),
      others.join(" "),
    ),
    createNote(changes.length > 0 ? `${formatCount(changes.length, "target")} would change, the most affected first:` : ""),
    changes.length > 0 ? createElement("div", { class: "changes", tabindex: 0, role: "region", "aria-label": "Changed targets" }, createTable(changeTable, changes)) : "",
  ];
}

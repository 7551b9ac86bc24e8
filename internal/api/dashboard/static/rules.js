// A depot's active rules, and the form that adds and lifts them.

import { callAPI, describeError, Problem } from "./api.js";
import { createElement, getElement, renderTable, updateChildren } from "./dom.js";
import { formatLabels } from "./summary.js";

const tiers = ["safety", "utility", "operator"];
const maxListedCount = 8;

/** @param {Scope} scope @returns {string} */
function describeScope(scope) {
  if (scope.charger) return `charger ${scope.charger}`;
  if (scope.circuit) return `circuit ${scope.circuit}`;
  if (scope.depot) return "this depot";
  return scope.labels ? `all depots with ${formatLabels(scope.labels)}` : "all depots";
}

/** @param {Rule} rule @returns {string} */
function describeEffects(rule) {
  return [
    rule.max_amps !== undefined && `at most ${rule.max_amps} A`,
    rule.max_percent !== undefined && `at most ${rule.max_percent}%`,
    rule.charger_max_amps !== undefined && `at most ${rule.charger_max_amps} A each`,
    rule.priority !== undefined && `priority ${rule.priority}`,
    rule.floor_amps !== undefined && `floor ${rule.floor_amps} A`,
    rule.daily && `daily ${rule.daily.start}–${rule.daily.end}`,
    rule.end_time && `until ${new Date(rule.end_time).toLocaleString()}`,
  ].filter(Boolean).join(", ");
}

/** @param {string[]} items @returns {string} */
function formatList(items) {
  const omittedCount = items.length - maxListedCount;
  return items.slice(0, maxListedCount).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/** @param {string} id @returns {string} */
function getRulePath(id) {
  return `rules/${encodeURIComponent(id)}`;
}

/** @param {FormData} fields @returns {Promise<[Severity, string]>} */
async function submitRule(fields) {
  const id = String(fields.get("id")).trim();
  const body = {
    tier: fields.get("tier"),
    scope: JSON.parse(String(fields.get("scope"))),
    [String(fields.get("effect"))]: Number(fields.get("value")),
  };
  const isPreview = fields.get("action") === "preview";
  /** @type {WriteResult} */
  let result;
  try {
    // Version 0 only creates, so the form cannot loosen an existing rule by accident.
    result = await callAPI(getRulePath(id) + (isPreview ? "?dry_run=true" : "?wait=enforced&timeout=3s"), { method: "PUT", body, ifVersion: 0 });
  } catch (error) {
    if (error instanceof Problem && error.status === 412) return ["critical", `A rule ${id} exists. Choose another id.`];
    throw error;
  }
  if (isPreview) {
    const changes = (result.target_changes ?? []).map((change) => `${change.charger} ${change.old_target_amps} → ${change.new_target_amps} A`);
    return ["muted", changes.length === 0 ? "Not saved. No target would change." : `Not saved. It would change ${formatList(changes)}.`];
  }
  if (result.status === "enforced") return ["ok", `Rule ${id} is enforced.`];
  const blockers = (result.pending_depots ?? []).flatMap((depot) => depot.blockers ?? []).map((blocker) => `${blocker.charger} (${blocker.excess_amps} A)`);
  return ["warning", `Rule ${id} is saved but not enforced yet.${blockers.length > 0 ? ` It waits for ${formatList(blockers)}.` : ""}`];
}

/** @param {Rule} rule @returns {Promise<[Severity, string]>} */
async function liftRule(rule) {
  if (!confirm(`Lift the ${rule.tier} rule ${rule.id} (${describeEffects(rule)}) from ${describeScope(rule.scope)}?`)) return ["muted", ""];
  await callAPI(getRulePath(rule.id), { method: "DELETE", ifVersion: rule.version });
  return ["ok", `Rule ${rule.id} is lifted.`];
}

/** @param {DepotStatus} depot @returns {HTMLElement[]} */
function createScopeOptions(depot) {
  /** @type {Scope[]} */
  const scopes = [
    { depot: depot.id },
    ...depot.circuits.map((circuit) => ({ depot: depot.id, circuit: circuit.id })),
    ...depot.chargers.map((charger) => ({ charger: charger.id })),
  ];
  return scopes.map((scope) => createElement("option", { value: JSON.stringify(scope) }, describeScope(scope)));
}

/**
 * Connects the rule elements of the depot view.
 * @param {Identity} identity
 * @returns {(depot: DepotStatus) => void} Renders the depot's rules.
 */
export function connectRules(identity) {
  const writableTiers = tiers.filter((tier) => identity.role === "admin" || identity.role === tier);
  const form = getElement("#rule-form", HTMLFormElement);
  const output = getElement("#rule-result", HTMLElement);
  form.hidden = writableTiers.length === 0;
  getElement("[name=tier]", HTMLSelectElement).append(...writableTiers.toReversed().map((tier) => createElement("option", {}, tier)));

  /** @type {(outcome: Promise<[Severity, string]>) => Promise<void>} */
  const showOutcome = async (outcome) => {
    [output.className, output.textContent] = ["muted", "Sending…"];
    [output.className, output.textContent] = await outcome.catch((error) => ["critical", describeError(error)]);
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void showOutcome(submitRule(new FormData(form, event.submitter)));
  });

  /** @type {(rule: Rule) => Content} */
  const createLiftButton = (rule) => {
    if (!writableTiers.includes(rule.tier)) return "";
    // The version makes the row differ, so that a rewritten rule gets a new listener.
    const button = createElement("button", { type: "button", "data-version": rule.version }, "Lift");
    button.addEventListener("click", () => void showOutcome(liftRule(rule)));
    return button;
  };
  /** @type {Column<Rule>[]} */
  const columns = [
    { title: "Rule", className: "text", render: (rule) => rule.id },
    { title: "Tier", render: (rule) => rule.tier },
    { title: "Scope", className: "text", render: (rule) => describeScope(rule.scope) },
    { title: "Effect", className: "text", render: describeEffects },
    { title: "", render: createLiftButton },
  ];
  return (depot) => {
    renderTable("#rules", columns, depot.active_rules.toSorted((a, b) => tiers.indexOf(a.tier) - tiers.indexOf(b.tier)));
    updateChildren(getElement("[name=scope]", HTMLSelectElement), createScopeOptions(depot));
  };
}

// Finds rules in all depots. They are changed on a depot's page.

import { callAPI } from "./api.js";
import { createElement, createNote, renderContent, showView } from "./dom.js";
import { followEvents } from "./events.js";
import { filterRows } from "./filter.js";
import { formatNumber } from "./format.js";
import { bindParameter, getDepotURL } from "./navigation.js";
import { refreshAll, startPolling } from "./polling.js";
import { compareRules, getSearchableRule } from "./rule_list.js";
import { describeEffects, describeSchedule, describeScope } from "./rule_text.js";
import { renderTable } from "./table.js";
import { browserZone } from "./time.js";

const maxListedCount = 10_000;

/** @param {Rule} rule @returns {string} The page of its depot, or the fleet's filtered by its charger or labels. */
function getRuleURL({ id, scope }) {
  if (scope.depot) return getDepotURL(scope.depot, { rules: id });
  const filter = scope.charger ?? Object.entries(scope.labels ?? {}).map((label) => label.join("=")).join(" ");
  return `#/?${new URLSearchParams(filter ? { filter } : {})}`;
}

/** @type {Column<Rule>[]} */
const columns = [
  { title: "Rule", className: "name", render: (rule) => [createElement("span", {}, rule.id), createNote(rule.reason ?? "")] },
  { title: "Effect", className: "text", render: describeEffects },
  { title: "Applies to", className: "text", render: (rule) => createElement("a", { href: getRuleURL(rule) }, describeScope(rule.scope)) },
  { title: "When", className: "text", render: (rule) => describeSchedule(rule, undefined, browserZone) },
  { title: "Tier", className: "text", render: (rule) => rule.tier },
];

/** @param {AbortSignal} signal @returns {Promise<void>} Resolves after the first result or failure. */
export function showRuleSearch(signal) {
  showView("rules-view", "Rules");
  /** @type {PromiseWithResolvers<void>} */
  const firstRender = Promise.withResolvers();
  const filter = bindParameter("#filter", () => render(poller.value));
  const tier = bindParameter("#rule-tier", refreshAll);
  const prefix = bindParameter("#rule-prefix", refreshAll);
  /** @typedef {{rules: Rule[], next_after?: string}} RulePage */
  /** @type {(page: RulePage | undefined) => void} */
  const render = (page) => {
    const matches = page && filterRows(page.rules, filter.value, getSearchableRule).toSorted(compareRules);
    renderTable("#rules", { columns, getKey: (rule) => rule.id, emptyText: "No rule matches.", pageSize: 100 }, matches);
    renderContent("#rules-incomplete", page?.next_after ? `Only the first ${formatNumber(maxListedCount)} rules are searched. Choose a tier, or the start of the id.` : "");
  };
  render(undefined);
  void followEvents(signal, { type: "rule.saved,rule.deleted" });
  const poller = startPolling(signal, {
    name: "rules",
    followsEvents: true,
    load() {
      const query = { limit: String(maxListedCount), ...(tier.value && { tier: tier.value }), ...(prefix.value.trim() && { prefix: prefix.value.trim() }) };
      return /** @type {Promise<RulePage>} */ (callAPI("rules", { query, signal }));
    },
    render: (page) => firstRender.resolve(render(page)),
  });
  return firstRender.promise;
}

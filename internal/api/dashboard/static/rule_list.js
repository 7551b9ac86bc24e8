// The rules that apply to a depot, now or later, each with its live status.

import { callAPI } from "./api.js";
import { createButton, createElement, createNote, getElement } from "./dom.js";
import { filterRows } from "./filter.js";
import { bindParameter } from "./navigation.js";
import { refreshAll, startPolling } from "./polling.js";
import { editRule, liftRule } from "./rule_dialog.js";
import { createRuleStatus, fetchRuleStatuses } from "./rule_status.js";
import { describeEffects, describeSchedule, describeScope, listCaps, listWritableTiers, spansDepots, tiers } from "./rule_text.js";
import { renderTable, selectPage } from "./table.js";
import { hasPassed } from "./time.js";

/** Bounds the cost of a refresh, which asks for the status of each row. */
const pageSize = 50;
const maxListedCount = 10_000;
/** A depot's configuration is large and rarely changes. */
const configurationMaxAgeMs = 60_000;

/** @typedef {{rules: Rule[], isComplete: boolean, statuses: Map<string, RuleStatus>}} Listing */

/** @param {Rule} a @param {Rule} b @returns {number} The highest tier first, and caps before priorities. Ended rules come last, or they could fill the first page. */
export function compareRules(a, b) {
  /** @type {(rule: Rule) => number} */
  const countCaps = (rule) => Number(listCaps(rule).length > 0);
  const byEnd = Number(hasPassed(a.end_time)) - Number(hasPassed(b.end_time));
  return byEnd || tiers.indexOf(a.tier) - tiers.indexOf(b.tier) || countCaps(b) - countCaps(a) || a.id.localeCompare(b.id, "en", { numeric: true });
}

/** @param {Rule} rule @returns {import("./filter.js").Searchable} */
export function getSearchableRule({ id, tier, scope, reason }) {
  return { names: [id, tier, scope.depot ?? "", scope.circuit ?? "", scope.charger ?? "", reason ?? ""], labels: scope.labels };
}

/** @param {DepotContext} context @param {(rule: Rule) => RuleStatus | undefined} getStatus @returns {Column<Rule>[]} */
function listColumns(context, getStatus) {
  /** @type {(rule: Rule) => Content[]} */
  const createActions = (rule) => {
    if (!listWritableTiers(context.identity).includes(rule.tier)) return [];
    return [
      createButton("Edit", `rule ${rule.id}`, () => editRule(context, rule)),
      createButton("Lift", `rule ${rule.id}`, () => liftRule(context, rule)),
    ];
  };
  return [
    { title: "Rule", className: "name", render: (rule) => [createElement("span", {}, rule.id), createNote(rule.reason ?? "")] },
    { title: "Status here", className: "text", render: (rule) => createRuleStatus(rule, getStatus(rule)) },
    { title: "Effect", className: "text", render: describeEffects },
    { title: "Applies to", className: "text", render: ({ scope }) => createElement(spansDepots(scope) ? "strong" : "span", {}, describeScope(scope)) },
    { title: "When", className: "text", render: (rule) => describeSchedule(rule, context.configuration) },
    { title: "Tier", className: "text", render: (rule) => rule.tier },
    { title: "Actions", className: "actions", render: createActions },
  ];
}

/**
 * Keeps the rule table, context.rules and context.configuration current until signal is aborted.
 * @param {AbortSignal} signal @param {DepotContext} context
 * @returns {Promise<void>} Resolves after the first result or failure.
 */
export function watchRules(signal, context) {
  /** @type {PromiseWithResolvers<void>} */
  const firstRender = Promise.withResolvers();
  getElement("#depot-history", HTMLAnchorElement).href = `#/history?${new URLSearchParams({ depot: context.id })}`;
  const filter = bindParameter("#rule-filter", () => {
    render(poller.value, poller.isStale);
    refreshAll();
  });

  /** @type {(listing: Pick<Listing, "rules" | "isComplete"> | undefined) => Rule[] | undefined} */
  const selectRules = (listing) => {
    // Without the store, the controller still knows the rules that are active.
    const activeRules = listing?.isComplete ? [] : context.status?.active_rules;
    if (!listing && !activeRules) return undefined;
    const rulesByID = new Map([...(activeRules ?? []), ...(listing?.rules ?? [])].map((rule) => [rule.id, rule]));
    return filterRows([...rulesByID.values()], filter.value, getSearchableRule).toSorted(compareRules);
  };

  let configurationLoadedAt = 0;
  /** @type {() => Promise<Listing>} */
  const load = async () => {
    if (Date.now() - configurationLoadedAt > configurationMaxAgeMs) {
      context.configuration = await callAPI(`depots/${encodeURIComponent(context.id)}`, { signal });
      configurationLoadedAt = Date.now();
    }
    /** @type {{rules: Rule[], next_after?: string}} */
    const page = await callAPI("rules", { query: { depot: context.id, limit: String(maxListedCount) }, signal });
    context.rules = page.rules;
    const listing = { rules: page.rules, isComplete: !page.next_after };
    const ids = selectPage("#rules", selectRules(listing) ?? [], pageSize).rows.map((rule) => rule.id);
    return { ...listing, statuses: await fetchRuleStatuses(ids, { query: { depot: context.id }, signal }) };
  };

  /** @type {(listing: Listing | undefined, isStale: boolean) => void} */
  const render = (listing, isStale) => {
    const columns = listColumns(context, (rule) => {
      const status = listing?.statuses.get(rule.id);
      return !isStale && status?.version === rule.version ? status : undefined;
    });
    const noRulesText = listing ? "No rule applies to this depot." : "No rule is active. Scheduled rules are not known.";
    const emptyText = filter.value ? "No rule matches the filter." : noRulesText;
    renderTable("#rules", { columns, getKey: (rule) => rule.id, emptyText, pageSize, handlePageChange: refreshAll }, selectRules(listing));
    getElement("#rules-incomplete", HTMLElement).hidden = listing?.isComplete ?? !context.status;
    firstRender.resolve();
  };

  renderTable("#rules", { columns: [], getKey: String, emptyText: "" }, undefined);
  const poller = startPolling(signal, { name: "rules", followsEvents: true, load, render, describeError: context.describeError });
  return firstRender.promise;
}

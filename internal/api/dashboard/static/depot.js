import { callAPI, hasStatus } from "./api.js";
import { createExposurePlot, createLoadBar } from "./charts.js";
import { createConnectors, getConnectorState } from "./connectors.js";
import { flattenTree, getChargerState, isControlled } from "./depot_status.js";
import { createBadge, createButton, createCallout, createElement, createNote, getElement, renderContent, showView } from "./dom.js";
import { followEvents } from "./events.js";
import { filterRows } from "./filter.js";
import { formatKilowatts, formatLabels, formatList } from "./format.js";
import { bindParameter } from "./navigation.js";
import { startPolling } from "./polling.js";
import { watchReadiness } from "./readiness.js";
import { editRule } from "./rule_dialog.js";
import { watchRules } from "./rule_list.js";
import { listWritableTiers } from "./rule_text.js";
import { conditions, createConditionBadge, describeOutage, hasFigures, renderDepotTotals } from "./summary.js";
import { renderTable } from "./table.js";
import { hasPassed } from "./time.js";

const capScopeNotes = { own: "", each_depot: " (each depot)", total: " (this depot's part of a total)" };
// A fault's text may differ for every charger. The table has them all.
const maxCalloutCount = 5;
/** Leaves room in an id's 128 characters for the suffix that makes it unique. */
const maxSuggestedIDLength = 120;

/** Buttons that open the form with these defaults. @type {{text: string, defaults: Partial<Rule>}[]} */
const chargerActions = [
  { text: "Stop", defaults: { max_amps: 0 } },
  { text: "Cap", defaults: {} },
  { text: "Prioritize", defaults: { tier: "operator", priority: 10 } },
];

/** @param {DepotContext} context @param {typeof chargerActions} actions @param {string} id @param {Scope} scope @returns {Content[]} */
function createActions(context, actions, id, scope) {
  const writableTiers = listWritableTiers(context.identity);
  // Rule ids are fleet-wide, and circuit ids are not.
  const target = scope.circuit ? `${context.id}-${id}` : id;
  return actions
    .filter(({ defaults }) => writableTiers.some((tier) => tier === (defaults.tier ?? tier)))
    .map(({ text, defaults }) => createButton(text, id, () => {
      const existing = defaults.priority === undefined ? undefined : findPriorityRule(context, id);
      editRule(context, existing ?? { ...defaults, id: `${text.toLowerCase()}-${target}`.replace(/[@=| ]/g, "_").slice(0, maxSuggestedIDLength), scope });
    }));
}

/** Caps add up, but a charger has one priority, so a second rule would only hide the first. @param {DepotContext} context @param {string} chargerID @returns {Rule | undefined} */
function findPriorityRule({ rules = [] }, chargerID) {
  const candidates = rules.filter((rule) => rule.scope.charger === chargerID && rule.priority !== undefined && !hasPassed(rule.end_time) && !rule.daily);
  return candidates.filter((rule) => !rule.start_time || hasPassed(rule.start_time)).toSorted((a, b) => (b.priority ?? 0) - (a.priority ?? 0))[0];
}

/** @param {number | undefined} watts @returns {Content} */
function createPowerNote(watts) {
  return watts === undefined ? "" : createElement("small", { class: "power" }, formatKilowatts(watts));
}

/** @param {DepotContext} context @returns {Column<CircuitRow>[]} */
function listCircuitColumns(context) {
  return [
    { title: "Circuit", className: "name", render: ({ id, path }) => [createElement("span", { class: "indent" }, "   ".repeat(path.length - 1)), id] },
    { title: "Load", className: "load", render: createLoadBar },
    { title: "Exposure (A)", className: "number", render: (circuit) => circuit.exposure_amps },
    { title: "Cap (A)", className: "number", render: (circuit) => [circuit.cap_amps, createPowerNote(circuit.cap_watts)] },
    { title: "Rating (A)", className: "number", render: (circuit) => [circuit.rating_amps, createPowerNote(circuit.rating_watts)] },
    { title: "Capped by", className: "text", render: (circuit) => (circuit.cap_rule ?? "") + capScopeNotes[circuit.cap_scope ?? "own"] },
    ...(context.status?.circuits.some((circuit) => circuit.base_load) ? [{ title: "Base load (A)", className: /** @type {const} */ ("text"), render: formatBaseLoad }] : []),
    { title: "Actions", className: "actions", render: ({ id }) => createActions(context, [{ text: "Cap", defaults: {} }], id, { depot: context.id, circuit: id }) },
  ];
}

/** @param {CircuitStatus} circuit @returns {Content | Content[]} */
function formatBaseLoad({ base_load: load }) {
  if (!load) return "";
  const notes = [];
  if (load.observed_max_amps) {
    notes.push(`The load has reached ${load.observed_max_amps} A, above the maximum of ${load.max_amps} A. That counts as its maximum until an admin's reset.`);
  } else if (load.source === "stale" && load.above_max) {
    notes.push(`The last reading was above the maximum of ${load.max_amps} A. It counts until a new reading or an admin's reset.`);
  }
  if (load.overload_bound_amps !== undefined) notes.push(`max_overload_percent leaves the chargers ${load.overload_bound_amps} A, although the readings leave more.`);
  const amps = load.amps.join(" / ");
  const note = createNote(notes.join(" "));
  if (load.source === "stale") return [`${amps} assumed, `, createBadge(load.above_max ? "critical" : "warning", "stale reading"), note];
  if (load.net_watts !== undefined) return [`${amps} counted, ${(load.net_watts / 1000).toFixed(1)} kW measured`, note];
  return [`${amps} ${load.source === "reading" ? "measured" : "assumed"}`, note];
}

/** @param {DepotContext} context @returns {Column<ChargerStatus>[]} */
function listChargerColumns(context) {
  return [
    { title: "Charger", className: "name", render: (charger) => charger.id },
    { title: "State", className: "state", render: (charger) => createBadge(...getChargerState(charger)) },
    { title: "Limit (A)", className: "number", render: formatLimit },
    { title: "Target (A)", className: "number", render: (charger) => [charger.target_amps, createPowerNote(charger.dc?.target_watts)] },
    { title: "Offline (A)", className: "number", render: formatFallback },
    { title: "Connectors", className: "detail", render: createConnectors },
    { title: "Circuit", className: "detail", render: (charger) => charger.circuit },
    { title: "Why", className: "text explanation", render: (charger) => charger.explanation },
    { title: "Actions", className: "actions", render: (charger) => (charger.draining ? [] : createActions(context, chargerActions, charger.id, { charger: charger.id })) },
  ];
}

/** @param {ChargerStatus} charger @returns {Content | Content[]} */
function formatFallback({ connected, rule_version: ruleVersion, fallback_amps: fallbackAmps, reboot_amps: rebootAmps }) {
  // The charger has been silent since its controller took over.
  if (!connected && ruleVersion === 0) return "unknown";
  return [fallbackAmps, createNote(rebootAmps === undefined ? "" : `${rebootAmps} after a reboot`)];
}

/** @param {ChargerStatus} charger @returns {Content | Content[]} Of a charger that does not answer or is uncontrolled, only a bound is known. */
function formatLimit(charger) {
  const isKnown = (isControlled(charger) && !charger.limit_is_upper_bound) || charger.exposure_amps === 0;
  return isKnown ? [charger.limit_amps, createPowerNote(charger.dc?.limit_watts)] : `up to ${charger.exposure_amps}`;
}

/** @param {ChargerStatus[]} chargers @returns {Content[]} One callout for each kind of problem, the faults first. */
function createChargerCallouts(chargers) {
  const faulty = Map.groupBy(chargers.filter((charger) => charger.fault), (charger) => `${charger.fault}`);
  const uncontrolled = Map.groupBy(chargers.filter((charger) => charger.uncontrolled_reason && !charger.fault), (charger) => `is uncontrolled, because ${charger.uncontrolled_reason}`);
  const warned = Map.groupBy(chargers.filter((charger) => charger.warning), (charger) => `${charger.warning}`);
  /** @type {(severity: Severity, groups: Map<string, ChargerStatus[]>) => Content[]} */
  const createCallouts = (severity, groups) => {
    const sentences = [...groups].slice(0, maxCalloutCount).map(([problem, [first, ...others]]) =>
      `${first?.id} ${problem}.${others.length > 0 ? ` The same applies to ${others.length} more.` : ""}`);
    const omittedIDs = [...groups.values()].slice(maxCalloutCount).flat().map((charger) => charger.id);
    if (omittedIDs.length > 0) sentences.push(`Other problems of this kind affect ${formatList(omittedIDs, maxCalloutCount)}.`);
    return sentences.map((sentence) => createCallout(severity, sentence));
  };
  return [...createCallouts("critical", faulty), ...createCallouts("warning", uncontrolled), ...createCallouts("warning", warned)];
}

/** @param {DepotContext} context @param {boolean} isStale */
function renderOverview(context, isStale) {
  const depot = context.status;
  const isKnown = depot && !isStale;
  const condition = isKnown ? conditions[depot.condition] : undefined;
  renderContent("#title", context.id, isKnown ? createConditionBadge(depot) : createBadge("muted", "unknown"));
  renderContent("#labels", formatLabels(depot?.labels));
  const freshness = depot?.condition === "stopped" && { "data-freshness": "old figures" };
  const explanation = isKnown && (describeOutage(depot) || condition?.explanation);
  renderContent("#condition", explanation ? createElement("p", { class: `callout ${condition?.severity}`, ...freshness }, explanation) : "");
  renderContent("#charger-problems", ...createChargerCallouts(isKnown ? depot.chargers : []));
  renderDepotTotals(depot && [depot]);
  renderContent("#plot", depot && !depot.outage ? createExposurePlot(depot, getElement("#plot", HTMLElement).clientWidth, isStale || !hasFigures(depot)) : createElement("p", { class: "muted" }, "Not known yet."));
  renderTable("#circuits", { columns: listCircuitColumns(context), getKey: (circuit) => circuit.id, emptyText: "No circuits." }, depot && flattenTree(depot.circuits));
}

/** @param {AbortSignal} signal @param {string} id @param {Identity} identity @returns {Promise<unknown>} Resolves after the first results or failures. */
export function showDepot(signal, id, identity) {
  showView("depot-view", id);
  /** @type {DepotContext} */
  const context = { id, identity, describeError: (error) => (hasStatus(error, 403, 404, 422) ? `There is no depot ${id} that this token may see.` : "") };
  /** @type {PromiseWithResolvers<void>} */
  const firstRender = Promise.withResolvers();

  const renderChargers = () => {
    const paths = new Map(flattenTree(context.status?.circuits ?? []).map((circuit) => [circuit.id, circuit.path]));
    const candidates = context.status?.chargers.filter((charger) => !onlyNoFallback.checked || charger.fallback_amps === 0);
    const matches = candidates && filterRows(candidates, filter.value, (charger) => ({
      names: [
        charger.id, getChargerState(charger)[1], ...(paths.get(charger.circuit) ?? [charger.circuit]),
        ...(charger.connectors ?? []).flatMap((connector) => [getConnectorState(connector)[1], connector.vehicle ?? "", connector.fault_code ?? ""]),
      ],
    }));
    renderTable("#chargers", { columns: listChargerColumns(context), getKey: (charger) => charger.id, emptyText: "No charger matches." }, matches);
  };
  const filter = bindParameter("#filter", renderChargers);
  const onlyNoFallback = bindParameter("#only-no-fallback", renderChargers);
  // A link to a charger opens at its row.
  getElement("#charger-section", HTMLElement).toggleAttribute("data-target", filter.value !== "");

  for (const button of getElement("#sections", HTMLElement).querySelectorAll("button")) {
    button.addEventListener("click", () => getElement(`#${button.value}`, HTMLElement).scrollIntoView());
  }
  const addButton = getElement("#add-rule", HTMLButtonElement);
  addButton.hidden = listWritableTiers(identity).length === 0;
  addButton.addEventListener("click", () => editRule(context, {}));

  /** @type {(depot: DepotStatus | undefined, isStale: boolean) => void} */
  const render = (depot, isStale) => {
    context.status = depot;
    renderOverview(context, isStale);
    renderChargers();
  };
  /** @type {(error: unknown) => string} */
  const describeOwnerError = (error) => (hasStatus(error, 503) ? "No controller answers for this depot, so its currents are unknown." : context.describeError(error));
  render(undefined, false);
  void followEvents(signal, { depot: id });
  startPolling(signal, {
    name: "depot",
    load: () => /** @type {Promise<DepotStatus>} */ (callAPI(`depots/${encodeURIComponent(id)}/status`, { signal, headers: { Prefer: "return=minimal" } })),
    render: (depot, isStale) => firstRender.resolve(render(depot, isStale)),
    describeError: describeOwnerError,
  });
  return Promise.all([firstRender.promise, watchRules(signal, context), watchReadiness(signal, id, describeOwnerError)]);
}

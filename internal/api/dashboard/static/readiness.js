// Which vehicles will have their energy at departure: the section of a depot's view, and the view of the fleet.

import { callAPI } from "./api.js";
import { createBadge, createCallout, createElement, createNote, createSVGElement, getElement, renderContent, showView } from "./dom.js";
import { followEvents } from "./events.js";
import { formatCount, formatKilowattHours, formatList, formatNumber, formatSentence, sumBy } from "./format.js";
import { bindParameter, getDepotURL } from "./navigation.js";
import { createNightChart, getVehicleName, maxDrawnVehicleCount } from "./night_chart.js";
import { refreshAll, startPolling } from "./polling.js";
import { renderTable, renderTotals } from "./table.js";
import { formatClockTime, formatWeekdayTime } from "./time.js";

/** The worst vehicles come first, and a longer page would push the chargers far down. */
const depotPageSize = 10;
const maxFleetVehicleCount = 1000;
const maxNamedCount = 5;

/** @type {Record<VehicleReadiness["state"], [Severity, string]>} */
const badges = { short: ["critical", "short"], unknown: ["warning", "unknown"], on_track: ["info", "on track"], ready: ["ok", "ready"] };

/** @type {Record<string, string>} */
const shortfallReasons = {
  time: "its stay is too short even at full current",
  cap: "the caps leave too little even for it alone",
  capacity: "the vehicles together need more than the circuit carries",
  uncontrolled: "its charger's limit cannot be changed",
  not_plugged: "it is not plugged in",
  fault: "its connector reports a fault",
  stopped: "it is plugged in, but draws nothing",
};

/** @type {Record<string, string>} */
const waitReasons = {
  not_plugged: "not plugged in yet",
  uncontrolled: "its charger's limit cannot be changed",
  cap: "waits for a cap to end",
  order: "waits for more urgent vehicles",
  shed: "is served last",
  price: "waits for a lower price",
  peak: "waits to keep the peak low",
};

/** @param {VehicleReadiness} vehicle @param {string} timeZone @returns {string} */
function explainVehicle(vehicle, timeZone) {
  const { shortfall_reason: shortfallReason, wait_reason: waitReason, limiting_circuit: circuit } = vehicle;
  const parts = [];
  if (shortfallReason) parts.push((shortfallReasons[shortfallReason] ?? shortfallReason) + (circuit ? ` (${circuit})` : ""));
  else if (waitReason) parts.push(waitReasons[waitReason] ?? waitReason, vehicle.start_time && `starts at ${formatClockTime(vehicle.start_time, timeZone)}`);
  if (vehicle.state === "on_track" && vehicle.finish_time) parts.push(`done at ${formatClockTime(vehicle.finish_time, timeZone)}`);
  const text = [...parts, vehicle.problem].filter(Boolean).join("; ");
  return text && formatSentence(text);
}

/** @param {VehicleReadiness} vehicle @returns {Content} The energy so far and that at departure, as shares of the need. */
function createEnergyBar({ state, needed_wh: neededWh, delivered_wh: deliveredWh, expected_wh: expectedWh }) {
  if (!neededWh) return "";
  /** @type {(energyWh: number) => string} */
  const getPercent = (energyWh) => `${Math.min(100, Math.round((100 * energyWh) / neededWh))}%`;
  return createSVGElement(
    "svg",
    { class: state === "short" ? "bar critical" : "bar", role: "img", "aria-label": `${getPercent(deliveredWh)} of its need so far, and ${getPercent(expectedWh)} at departure` },
    createSVGElement("rect", { class: "forecast", width: getPercent(expectedWh), height: "100%" }),
    createSVGElement("rect", { width: getPercent(deliveredWh), height: "100%" }),
  );
}

/** @param {(vehicle: VehicleReadiness) => string} getTimeZone @returns {Column<VehicleReadiness>[]} */
function listColumns(getTimeZone) {
  /** @type {(title: string, field: "needed_wh" | "delivered_wh" | "expected_wh" | "shortfall_wh") => Column<VehicleReadiness>} */
  const createEnergyColumn = (title, field) => ({ title: `${title} (kWh)`, className: "number", render: ({ [field]: energyWh }) => (energyWh === undefined ? "" : formatKilowattHours(energyWh, "")) });
  return [
    { title: "Vehicle", className: "name", render: (vehicle) => [getVehicleName(vehicle), createNote(vehicle.vehicle && vehicle.charger ? `at ${vehicle.charger}` : "")] },
    { title: "State", className: "state", render: (vehicle) => createBadge(...badges[vehicle.state]) },
    { title: "Energy", className: "load", render: createEnergyBar },
    { title: "Departure", className: "time", render: (vehicle) => (vehicle.departure_time ? formatWeekdayTime(vehicle.departure_time, getTimeZone(vehicle)) : "") },
    createEnergyColumn("Need", "needed_wh"),
    createEnergyColumn("So far", "delivered_wh"),
    createEnergyColumn("At departure", "expected_wh"),
    createEnergyColumn("Short by", "shortfall_wh"),
    { title: "Why", className: "text explanation", render: (vehicle) => explainVehicle(vehicle, getTimeZone(vehicle)) },
  ];
}

/** @param {VehicleReadiness} vehicle @returns {string} */
function getKey({ depot, departure, vehicle, charger, connector }) {
  return [depot, departure, vehicle, charger, connector].join(" ");
}

/** @param {DepotReadiness} depot @returns {Content[]} */
function createCallouts(depot) {
  if (depot.plan === "pending") return [createCallout("muted", "The first plan is being computed. Until then the vehicles share equally.")];
  const vehicles = formatCount(depot.vehicle_count, "vehicle");
  const unknownCount = depot.vehicles.filter((vehicle) => vehicle.state === "unknown").length;
  const infeasibility = depot.is_infeasible ? " No schedule meets all needs." : "";
  return [
    depot.short_count > 0
      ? createCallout("critical", `${formatNumber(depot.short_count)} of ${vehicles} will be short, by ${formatKilowattHours(depot.shortfall_wh)} in all.${infeasibility}`)
      : createCallout(unknownCount > 0 ? "warning" : "ok", `Of ${vehicles}, none is forecast to be short.${unknownCount > 0 ? ` There is no forecast for ${formatNumber(unknownCount)}.` : ""}`),
    depot.problem ? createCallout("warning", formatSentence(depot.problem)) : "",
  ];
}

/** @param {DepotReadiness} depot */
function renderNight(depot) {
  const objective = { cost: " It defers charging to lower prices.", peak: " It keeps the peak low.", "": "" }[depot.objective ?? ""];
  const omission = depot.vehicles.length > maxDrawnVehicleCount ? ` Only the ${maxDrawnVehicleCount} worst vehicles are drawn.` : "";
  renderContent("#readiness-summary", ...createCallouts(depot));
  renderContent("#night-note", `This is the plan's forecast, in ${depot.time_zone} time. The cap is the most that the chargers can draw together, under all ratings and caps.${objective}${omission}`);
  /** @type {(vehicle: VehicleReadiness) => string} */
  const describeVehicle = (vehicle) => `${getVehicleName(vehicle)}: ${badges[vehicle.state][1]}. ${explainVehicle(vehicle, depot.time_zone)}`.trim();
  renderContent("#night", depot.load.length > 0 ? createNightChart(depot, getElement("#night", HTMLElement).clientWidth, describeVehicle) : "");
  renderTable("#vehicles", { columns: listColumns(() => depot.time_zone), getKey, emptyText: "No vehicle is plugged in or expected.", pageSize: depotPageSize }, depot.vehicles);
}

/**
 * Keeps the section current until signal is aborted. A depot without departures does not show it.
 * @param {AbortSignal} signal @param {string} depotID @param {(error: unknown) => string} describeError
 * @returns {Promise<void>} Resolves after the first result or failure.
 */
export function watchReadiness(signal, depotID, describeError) {
  /** @type {PromiseWithResolvers<void>} */
  const firstRender = Promise.withResolvers();
  startPolling(signal, {
    name: "readiness",
    followsEvents: true,
    load: () => /** @type {Promise<DepotReadiness>} */ (callAPI(`depots/${encodeURIComponent(depotID)}/readiness`, { signal })),
    render(depot) {
      getElement("#readiness-section", HTMLElement).hidden = !depot || depot.plan === "none";
      if (depot && depot.plan !== "none") renderNight(depot);
      firstRender.resolve();
    },
    describeError,
  });
  return firstRender.promise;
}

/** @param {FleetReadiness} fleet @returns {string[]} */
function listDepotsWithoutForecast({ depots, unreported_depots: unreported = [] }) {
  return [...unreported, ...depots.filter((depot) => depot.plan === "pending").map((depot) => depot.depot)];
}

/** @param {FleetReadiness} fleet */
function renderFleetTotals(fleet) {
  const { depots } = fleet;
  const shortCount = sumBy(depots, (depot) => depot.short_count);
  const unknown = listDepotsWithoutForecast(fleet);
  const prefix = unknown.length > 0 ? "≥ " : "";
  renderTotals([
    { label: "Vehicles planned", value: prefix + formatNumber(sumBy(depots, (depot) => depot.vehicle_count)), note: `in ${formatCount(depots.length, "depot")}` },
    { label: "Will be short", value: prefix + formatNumber(shortCount), severity: shortCount > 0 && "critical", note: `in ${formatCount(depots.filter((depot) => depot.short_count > 0).length, "depot")}` },
    { label: "Missing at departure", value: prefix + formatKilowattHours(sumBy(depots, (depot) => depot.shortfall_wh)), severity: shortCount > 0 && "critical" },
  ]);
  renderContent("#readiness-summary", unknown.length > 0 ? createCallout("warning", `There is no forecast for ${formatList(unknown, maxNamedCount)} at the moment.`) : "");
}

/** @param {AbortSignal} signal @returns {Promise<void>} Resolves after the first result or failure. */
export function showReadiness(signal) {
  showView("readiness-view", "Readiness");
  /** @type {PromiseWithResolvers<void>} */
  const firstRender = Promise.withResolvers();
  const includesReady = bindParameter("#all-vehicles", refreshAll);
  /** @type {(fleet: FleetReadiness | undefined) => void} */
  const render = (fleet) => {
    const timeZones = new Map(fleet?.depots.map((depot) => [depot.depot, depot.time_zone]));
    const columns = listColumns((vehicle) => timeZones.get(vehicle.depot) ?? "UTC").toSpliced(2, 0, {
      title: "Depot", className: "detail", render: ({ depot }) => createElement("a", { href: getDepotURL(depot) }, depot),
    });
    const isUnplanned = fleet?.depots.length === 0 && !fleet.unreported_depots;
    const plannedText = fleet && listDepotsWithoutForecast(fleet).length > 0 ? "The vehicles of the depots without a forecast are not known." : "No vehicle to list.";
    const emptyText = isUnplanned ? "No depot has a departure or a default. Add them with “ampgrant departure apply” or “ampgrant plan set”." : plannedText;
    if (fleet) renderFleetTotals(fleet);
    renderTable("#vehicles", { columns, getKey, emptyText, pageSize: 100 }, fleet?.vehicles);
    renderContent("#vehicles-note", fleet?.vehicles.length === maxFleetVehicleCount ? `These are the ${formatNumber(maxFleetVehicleCount)} worst. A depot's page has all of its vehicles.` : "");
  };
  render(undefined);
  void followEvents(signal, { type: "depot,charger,vehicle.at_risk,vehicle.risk_ended" });
  startPolling(signal, {
    name: "readiness",
    followsEvents: true,
    load: () => /** @type {Promise<FleetReadiness>} */ (callAPI("readiness", { query: { all: String(includesReady.checked), limit: String(maxFleetVehicleCount) }, signal })),
    render: (fleet) => firstRender.resolve(render(fleet)),
  });
  return firstRender.promise;
}

// Draws a depot's plan: the load against the cap, and under it a bar for each vehicle, on one time axis.

import { createSVGElement } from "./dom.js";
import { formatKilowatts } from "./format.js";
import { formatClockTime } from "./time.js";

const minuteMs = 60_000;
const tickStepsMs = [1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720].map((minutes) => minutes * minuteMs);
/** In pixels, like all sizes below. */
const minTickDistance = 80;
const loadHeight = 170;
const axisHeight = 28;
/** The rows shrink so that all fit into maxRowsHeight, and lose their labels below labelledRowHeight. */
const maxRowsHeight = 420;
const maxRowHeight = 18;
const labelledRowHeight = 12;
const labelLength = 14;
/** The worst are drawn. More would be under a pixel high. */
export const maxDrawnVehicleCount = maxRowsHeight;

/** @typedef {{left: number, right: number, startMs: number, endMs: number, timeZone: string, getX: (instant: string | number) => number}} TimeAxis */

/** @param {VehicleReadiness} vehicle @returns {string} */
export function getVehicleName({ vehicle, charger, connector }) {
  return vehicle ?? `${charger}${connector && connector > 1 ? `/${connector}` : ""}`;
}

/** @param {DepotReadiness} depot With at least one interval of load. @param {number} left @param {number} right @returns {TimeAxis} */
function createTimeAxis({ load, time_zone: timeZone }, left, right) {
  const [startMs, endMs] = [Date.parse(load[0].start_time), Date.parse(load[load.length - 1].end_time)];
  /** @type {TimeAxis["getX"]} */
  const getX = (instant) => left + (right - left) * Math.min(1, Math.max(0, (new Date(instant).getTime() - startMs) / (endMs - startMs)));
  return { left, right, startMs, endMs, timeZone, getX };
}

/** @param {TimeAxis} axis @returns {number[]} Instants at round local times. */
function listTicks({ left, right, startMs, endMs, timeZone }) {
  const stepMs = tickStepsMs.find((step) => (step * (right - left)) / (endMs - startMs) >= minTickDistance) ?? 24 * 60 * minuteMs;
  // Every UTC offset is a multiple of 15 minutes.
  const probeMs = (stepMs < 15 * minuteMs ? 1 : 15) * minuteMs;
  const ticks = [];
  for (let unixMs = Math.ceil(startMs / probeMs) * probeMs; unixMs <= endMs; unixMs += probeMs) {
    const [hour, minute] = formatClockTime(unixMs, timeZone).split(":").map(Number);
    if (((hour * 60 + minute) * minuteMs) % stepMs === 0) ticks.push(unixMs);
  }
  return ticks;
}

/** @param {LoadForecast[]} load @param {TimeAxis} axis @returns {SVGElement[]} */
function drawLoad(load, { left, right, getX }) {
  const top = 8;
  const topWatts = Math.max(1000, ...load.flatMap((interval) => [interval.capacity_watts, interval.charger_watts]));
  /** @type {(watts: number) => number} */
  const getY = (watts) => loadHeight - ((loadHeight - top) * Math.max(watts, 0)) / topWatts;
  /** @type {(field: "charger_watts" | "capacity_watts") => string} */
  const getSteps = (field) => load.map((interval) => `V${getY(interval[field])}H${getX(interval.end_time)}`).join("");
  return [
    ...[0, topWatts / 2, topWatts].flatMap((watts) => [
      createSVGElement("line", { class: "grid", x1: left, x2: right, y1: getY(watts), y2: getY(watts) }),
      createSVGElement("text", { x: left - 6, y: getY(watts) + 4, "text-anchor": "end" }, formatKilowatts(watts)),
    ]),
    createSVGElement("path", { class: "exposure", d: `M${left},${loadHeight}${getSteps("charger_watts")}V${loadHeight}` }),
    createSVGElement("path", { class: "cap", d: `M${left},${getY(load[0].capacity_watts)}${getSteps("capacity_watts")}` }),
  ];
}

/** @param {VehicleReadiness} vehicle @param {TimeAxis} axis @param {number} top @param {number} rowHeight @param {string} description @returns {SVGElement} */
function drawVehicle(vehicle, { left, startMs, endMs, getX }, top, rowHeight, description) {
  const height = rowHeight >= 4 ? rowHeight * 0.75 : rowHeight;
  /** @type {(name: string, start: string | number, end: string | number) => SVGElement} */
  const drawSpan = (name, start, end) => createSVGElement("rect", { class: name, x: getX(start), width: Math.max(getX(end) - getX(start), 1), y: top, height });
  const departure = vehicle.departure_time ?? endMs;
  const name = getVehicleName(vehicle);
  const label = name.length > labelLength ? `…${name.slice(1 - labelLength)}` : name;
  return createSVGElement(
    "g",
    { class: `vehicle ${vehicle.state}`, "data-key": `${name} ${vehicle.departure ?? ""}` },
    createSVGElement("title", {}, description),
    drawSpan("stay", vehicle.arrival_time ?? startMs, departure),
    vehicle.start_time && vehicle.state !== "ready" ? drawSpan("charge", vehicle.start_time, vehicle.finish_time ?? departure) : "",
    rowHeight >= labelledRowHeight ? createSVGElement("text", { x: left - 6, y: top + height - 1, "text-anchor": "end" }, label) : "",
  );
}

/**
 * @param {DepotReadiness} depot With at least one interval of load.
 * @param {number} width In pixels, so that the text has the same size on a phone.
 * @param {(vehicle: VehicleReadiness) => string} describeVehicle Gives a bar's tooltip.
 * @returns {SVGElement}
 */
export function createNightChart(depot, width, describeVehicle) {
  /** @type {(instant: string | undefined) => number} */
  const getOrder = (instant) => Date.parse(instant ?? "9999-12-31T00:00:00Z");
  const vehicles = depot.vehicles
    .slice(0, maxDrawnVehicleCount)
    .toSorted((a, b) => getOrder(a.departure_time) - getOrder(b.departure_time) || getOrder(a.finish_time) - getOrder(b.finish_time));
  const rowHeight = Math.min(maxRowHeight, maxRowsHeight / vehicles.length);
  const axis = createTimeAxis(depot, rowHeight >= labelledRowHeight ? 100 : 72, width - 18);
  const rowsTop = loadHeight + axisHeight;
  const height = rowsTop + vehicles.length * rowHeight;
  return createSVGElement(
    "svg",
    { class: "plot", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Planned load against the cap, and when each vehicle charges" },
    ...listTicks(axis).flatMap((unixMs) => [
      createSVGElement("path", { class: "grid", d: `M${axis.getX(unixMs)},8V${loadHeight + 4}M${axis.getX(unixMs)},${rowsTop}V${height}` }),
      createSVGElement("text", { class: "time", x: axis.getX(unixMs), y: loadHeight + 17, "text-anchor": "middle" }, formatClockTime(unixMs, axis.timeZone)),
    ]),
    ...drawLoad(depot.load, axis),
    ...vehicles.map((vehicle, index) => drawVehicle(vehicle, axis, rowsTop + index * rowHeight, rowHeight, describeVehicle(vehicle))),
  );
}

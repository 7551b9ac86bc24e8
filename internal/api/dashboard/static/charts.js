import { createSVGElement } from "./dom.js";
import { formatNumber } from "./format.js";

/**
 * Draws the exposure as a share of the rating, with a mark at the cap.
 * @param {{rating_amps: number, cap_amps: number, exposure_amps: number}} load
 * @returns {SVGElement}
 */
export function createLoadBar({ rating_amps: ratingAmps, cap_amps: capAmps, exposure_amps: exposureAmps }) {
  /** @type {(amps: number) => string} */
  const getPercent = (amps) => `${Math.min(100, Math.round((100 * amps) / Math.max(ratingAmps, 1)))}%`;
  const bar = createSVGElement(
    "svg",
    { class: exposureAmps > capAmps ? "bar critical" : "bar", role: "img", "aria-label": `${exposureAmps} A of ${capAmps} A` },
    createSVGElement("rect", { width: getPercent(exposureAmps), height: "100%" }),
  );
  if (capAmps < ratingAmps) bar.append(createSVGElement("line", { x1: getPercent(capAmps), x2: getPercent(capAmps), y2: "100%" }));
  return bar;
}

/**
 * @param {DepotStatus} depot
 * @param {number} width In pixels, so that the text has the same size on a phone.
 * @param {boolean} isStale
 * @returns {SVGElement}
 */
export function createExposurePlot(depot, width, isStale) {
  const height = Math.min(280, Math.round(width / 1.8));
  const plot = { width, height, left: 64, right: width - 2, top: 8, bottom: height - 22 };
  const samples = [...depot.samples, { age_ms: 0, cap_amps: depot.cap_amps, exposure_amps: depot.exposure_amps }];
  const spanMs = Math.ceil(Math.max(samples[0].age_ms, 1) / 60_000) * 60_000;
  const topAmps = Math.max(depot.rating_amps, 1, ...samples.map((sample) => sample.exposure_amps));
  /** @type {(ageMs: number) => number} */
  const getX = (ageMs) => plot.right - ((plot.right - plot.left) * ageMs) / spanMs;
  /** @type {(amps: number) => number} */
  const getY = (amps) => plot.bottom - ((plot.bottom - plot.top) * amps) / topAmps;
  /** @type {(field: "cap_amps" | "exposure_amps") => string} */
  const getSteps = (field) => samples.map((sample) => `H${getX(sample.age_ms)}V${getY(sample[field])}`).join("");
  const startX = getX(samples[0].age_ms);

  const svg = createSVGElement("svg", {
    class: "plot",
    viewBox: `0 0 ${plot.width} ${plot.height}`,
    role: "img",
    "aria-label": "Exposure and cap of the root circuit",
  });
  for (const amps of [0, Math.round(topAmps / 2), topAmps]) {
    svg.append(
      createSVGElement("line", { class: "grid", x1: plot.left, x2: plot.right, y1: getY(amps), y2: getY(amps) }),
      createSVGElement("text", { x: plot.left - 6, y: getY(amps) + 4, "text-anchor": "end" }, `${formatNumber(amps)} A`),
    );
  }
  svg.append(
    createSVGElement("text", { x: plot.left, y: plot.height - 4 }, `${spanMs / 60_000} min ${isStale ? "earlier" : "ago"}`),
    createSVGElement("text", { x: plot.right, y: plot.height - 4, "text-anchor": "end" }, isStale ? "last update" : "now"),
    createSVGElement("path", { class: "exposure", d: `M${startX},${plot.bottom}${getSteps("exposure_amps")}V${plot.bottom}` }),
    createSVGElement("path", { class: "cap", d: `M${startX},${getY(samples[0].cap_amps)}${getSteps("cap_amps")}` }),
  );
  return svg;
}

// Numbers, lists and labels as text.

const numberFormat = new Intl.NumberFormat("en");

/** @param {number} value @returns {string} */
export function formatNumber(value) {
  return numberFormat.format(value);
}

/** @param {number} count @param {string} noun In the singular. @returns {string} */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {string[]} items @param {number} maxCount @returns {string} */
export function formatList(items, maxCount) {
  const omittedCount = items.length - maxCount;
  return items.slice(0, maxCount).join(", ") + (omittedCount > 0 ? ` and ${formatNumber(omittedCount)} more` : "");
}

/** @param {Record<string, string>} labels @returns {string} */
export function formatLabels(labels = {}) {
  return Object.entries(labels).map((entry) => entry.join("=")).join(", ");
}

/** @param {string} text @returns {string} */
export function formatSentence(text) {
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}

/** @template Item @param {Item[]} items @param {(item: Item) => number} getValue @returns {number} */
export function sumBy(items, getValue) {
  return items.reduce((total, item) => total + getValue(item), 0);
}

const tenthsFormat = new Intl.NumberFormat("en", { minimumFractionDigits: 1, maximumFractionDigits: 1 });

/** @param {number} watts @returns {string} With one decimal below 100 kW. */
export function formatKilowatts(watts) {
  return `${watts < 100_000 ? tenthsFormat.format(watts / 1000) : formatNumber(Math.round(watts / 1000))} kW`;
}

/** @param {number} energyWh @param {string} suffix @returns {string} */
export function formatKilowattHours(energyWh, suffix = " kWh") {
  return tenthsFormat.format(energyWh / 1000) + suffix;
}

// Conversions between instants and the wall clock of a time zone.

const dayMs = 86_400_000;

export const browserZone = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** @param {string | number} instant @param {string} timeZone @returns {string} The date, the time and the zone. */
export function formatInstant(instant, timeZone) {
  const date = new Date(instant);
  return date.toLocaleString("en-GB", {
    timeZone, weekday: "short", day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit",
    second: date.getUTCSeconds() === 0 ? undefined : "2-digit", timeZoneName: "short",
  });
}

/** @param {string} instant @param {string} timeZone @returns {[string, string]} The time with milliseconds, and the date with the zone. */
export function formatPreciseInstant(instant, timeZone) {
  const date = new Date(instant);
  return [
    date.toLocaleTimeString("en-GB", { timeZone, hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 3 }),
    date.toLocaleDateString("en-GB", { timeZone, day: "numeric", month: "short", year: "numeric", timeZoneName: "short" }),
  ];
}

/** @param {string | undefined} instant @returns {boolean} By the browser's clock. */
export function hasPassed(instant) {
  return instant !== undefined && Date.parse(instant) <= Date.now();
}

/** @param {number} unixMs @returns {string} The time of day in the browser's zone, and the zone. */
export function formatTimeOfDay(unixMs) {
  return new Date(unixMs).toLocaleTimeString("en-GB", { timeZoneName: "short" });
}

/** @param {number} unixMs @param {string} timeZone @returns {string} The value of a datetime-local input. */
export function formatWallClock(unixMs, timeZone) {
  // Sweden's format is ISO 8601 with a space.
  return new Date(unixMs).toLocaleString("sv-SE", { timeZone, dateStyle: "short", timeStyle: "short" }).replace(" ", "T");
}

/**
 * @param {string} wallClock The value of a datetime-local input.
 * @param {string} timeZone
 * @returns {number[]} None in an hour that daylight saving skips, and two in one that it repeats.
 */
export function findInstants(wallClock, timeZone) {
  const asUTC = Date.parse(`${wallClock}Z`);
  const offsets = [asUTC - dayMs, asUTC + dayMs].map((unixMs) => Date.parse(`${formatWallClock(unixMs, timeZone)}Z`) - unixMs);
  return [...new Set(offsets)].map((offset) => asUTC - offset).filter((unixMs) => formatWallClock(unixMs, timeZone) === wallClock);
}

/** Creating a format takes far longer than using it, and a chart has hundreds of times. @type {Map<string, Intl.DateTimeFormat>} */
const clockFormats = new Map();

/** @param {string | number} instant @param {string} timeZone @returns {string} As HH:MM. */
export function formatClockTime(instant, timeZone) {
  const format = clockFormats.get(timeZone) ?? new Intl.DateTimeFormat("en-GB", { timeZone, hour: "2-digit", minute: "2-digit" });
  clockFormats.set(timeZone, format);
  return format.format(new Date(instant));
}

/** @param {string} instant @param {string} timeZone @returns {string} */
export function formatWeekdayTime(instant, timeZone) {
  return new Date(instant).toLocaleString("en-GB", { timeZone, weekday: "short", hour: "2-digit", minute: "2-digit", timeZoneName: "short" });
}

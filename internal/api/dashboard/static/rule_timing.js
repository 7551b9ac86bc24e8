// When a write takes effect, as its dry run reports by the store's clock.

import { formatCount, formatList } from "./format.js";
import { formatInstant } from "./time.js";

const maxZoneCount = 3;

/** @param {Rule} rule @param {ScheduleChange} change @returns {string} */
function describeTransition(rule, { old: before, new: after }) {
  const wasActive = before?.state === "active";
  if (after?.state === "active") {
    if (wasActive) return "The rule is active, and the change takes effect at once.";
    if (rule.daily) return "The daily window is open, so the rule takes effect at once.";
    return rule.start_time ? "The start has passed, so the rule takes effect at once." : "The rule takes effect at once.";
  }
  if (wasActive) return after ? "The rule is active, and saving lifts it at once." : "The rule is active, and ends at once.";
  if (after?.state === "scheduled") return "The rule does not take effect yet.";
  return before?.state === "scheduled" ? "The rule is not active yet." : "The rule has ended, and has no effect.";
}

/** @param {ScheduleChange[]} changes One for each time zone. @param {(change: ScheduleChange) => string} describe @returns {string[]} With their zones, if they differ. */
function describeByZone(changes, describe) {
  const groups = Map.groupBy(changes, describe);
  return [...groups]
    .filter(([text]) => text !== "")
    .map(([text, group]) => (groups.size > 1 ? `In ${formatList(group.map((change) => change.time_zone), maxZoneCount)}: ${text}` : text));
}

/** @param {Rule} rule @param {ScheduleChange[]} changes @returns {string[]} What the write does now. */
export function describePresent(rule, changes) {
  return describeByZone(changes, (change) => describeTransition(rule, change));
}

/** @param {Rule} rule @param {ScheduleChange} change @returns {string} Empty if nothing happens later. */
function describeNextBoundary(rule, { time_zone: zone, old: before, new: after }) {
  const end = after?.end_time && formatInstant(after.end_time, zone);
  if (after?.start_time) return `The rule takes effect on ${formatInstant(after.start_time, zone)}, until ${end ?? "it is lifted"}.`;
  if (after?.state === "active") return end ? `${rule.daily ? "This window" : "The rule"} ends on ${end}.` : "";
  return before?.start_time ? `The start on ${formatInstant(before.start_time, zone)} is cancelled.` : "";
}

/** @param {ScheduleChange} change @returns {number} When, in Unix ms, its old or new state ends; Infinity if never. */
export function getNextBoundary(change) {
  const instants = [change.old, change.new].flatMap((state) => (state?.state === "ended" ? [] : (state?.start_time ?? state?.end_time ?? [])));
  return Math.min(...instants.map(Date.parse));
}

/** @param {Rule} rule @param {ScheduleChange[]} changes @returns {string[]} What happens later, the earliest first. */
export function describeFuture(rule, changes) {
  const sorted = changes.toSorted((a, b) => getNextBoundary(a) - getNextBoundary(b));
  // Without a daily window, all zones have the same instants.
  const sentences = describeByZone(sorted, (change) => describeNextBoundary(rule, rule.daily ? change : { ...change, time_zone: changes[0].time_zone }));
  const omittedCount = sentences.length - maxZoneCount;
  return [...sentences.slice(0, maxZoneCount), ...(omittedCount > 0 ? [`The times differ in ${formatCount(omittedCount, "more time zone")}.`] : [])];
}

/** @param {ScheduleChange[]} changes @returns {boolean} Whether an active rule stops being active anywhere. */
export function liftsActiveRule(changes) {
  return changes.some((change) => change.old?.state === "active" && change.new?.state !== "active");
}

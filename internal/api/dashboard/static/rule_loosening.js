// The ways in which an edit weakens a cap. A preview shows them only if they affect
// the vehicles that are plugged in now.

import { describeScope, formatValue, listCaps, tiers } from "./rule_text.js";

/** @type {(rule: Partial<Rule>, now: number) => number} */
const getStart = (rule, now) => Math.max(now, rule.start_time ? Date.parse(rule.start_time) : now);
/** @type {(rule: Partial<Rule>) => number} */
const getEnd = (rule) => (rule.end_time ? Date.parse(rule.end_time) : Infinity);

/** @param {Partial<Rule>} saved @param {Rule} edited @returns {boolean} */
function hasOtherWindow(saved, edited) {
  /** @type {(rule: Partial<Rule>) => string} */
  const formatWindow = ({ daily }) => [daily?.start, daily?.end, daily?.weekdays].join();
  return edited.daily !== undefined && formatWindow(edited) !== formatWindow(saved);
}

/** @param {Rule} saved @param {Rule} edited @returns {boolean} Whether edited may be inactive at a future time at which saved is active. */
function mayShortenSchedule(saved, edited) {
  const now = Date.now();
  return getStart(edited, now) > getStart(saved, now) || getEnd(edited) < getEnd(saved) || hasOtherWindow(saved, edited);
}

/**
 * Goes by the browser's clock, for a review without the store's preview.
 * @param {Partial<Rule>} saved Has no version for a new rule. @param {Rule} edited @returns {string} Empty if nothing is lifted now.
 */
export function describeLift(saved, edited) {
  const now = Date.now();
  /** @type {(rule: Partial<Rule>) => boolean} */
  const isWithinDates = (rule) => getStart(rule, now) === now && getEnd(rule) > now;
  if (saved.version === undefined || !isWithinDates(saved)) return "";
  if (!isWithinDates(edited) && !saved.daily) return "The rule is active, and saving lifts it at once.";
  return !isWithinDates(edited) || hasOtherWindow(saved, edited) ? "If the rule is active, saving may lift it at once." : "";
}

/** @param {Rule} saved @param {Rule} edited @returns {string[]} One sentence for each way. */
export function listLoosenings(saved, edited) {
  const caps = listCaps(saved);
  if (caps.length === 0) return [];
  const sentences = caps.flatMap(([effect, value]) => {
    const newValue = edited[effect.field];
    if (newValue === undefined) return [`It removes the cap of ${effect.describe(formatValue(effect, value), saved.scope)}.`];
    return newValue > value ? [`It raises the cap from ${formatValue(effect, value)} to ${formatValue(effect, newValue)}${effect.unit === "W" ? "" : ` ${effect.unit}`}.`] : [];
  });
  if (describeScope(edited.scope) !== describeScope(saved.scope)) {
    sentences.push(`It moves the cap from ${describeScope(saved.scope)} to ${describeScope(edited.scope)}.`);
  }
  if (mayShortenSchedule(saved, edited)) sentences.push("It changes the times at which the cap holds.");
  if (tiers.indexOf(edited.tier) > tiers.indexOf(saved.tier)) sentences.push(`It lowers the tier, so ${edited.tier} tokens can lift the cap.`);
  return sentences;
}

// The ways in which an edit weakens a cap. A preview shows them only if they affect
// the vehicles that are plugged in now.

import { formatNumber } from "./format.js";
import { describeScope, listCaps, tiers } from "./rule_text.js";

/** @param {Rule} saved @param {Rule} edited @returns {boolean} Whether edited may be inactive at a future time at which saved is active. */
function mayShortenSchedule(saved, edited) {
  const now = Date.now();
  /** @type {(rule: Rule) => number} */
  const getStart = (rule) => Math.max(now, rule.start_time ? Date.parse(rule.start_time) : now);
  /** @type {(rule: Rule) => number} */
  const getEnd = (rule) => (rule.end_time ? Date.parse(rule.end_time) : Infinity);
  /** @type {(rule: Rule) => string} */
  const formatWindow = ({ daily }) => [daily?.start, daily?.end, daily?.weekdays].join();
  const hasOtherWindow = edited.daily !== undefined && formatWindow(edited) !== formatWindow(saved);
  return getStart(edited) > getStart(saved) || getEnd(edited) < getEnd(saved) || hasOtherWindow;
}

/** @param {Rule} saved @param {Rule} edited @returns {string[]} One sentence for each way. */
export function listLoosenings(saved, edited) {
  const caps = listCaps(saved);
  if (caps.length === 0) return [];
  const sentences = caps.flatMap(([effect, value]) => {
    const newValue = edited[effect.field];
    if (newValue === undefined) return [`It removes the cap of ${effect.describe(formatNumber(value), saved.scope)}.`];
    return newValue > value ? [`It raises the cap from ${formatNumber(value)} to ${formatNumber(newValue)} ${effect.unit}.`] : [];
  });
  if (describeScope(edited.scope) !== describeScope(saved.scope)) {
    sentences.push(`It moves the cap from ${describeScope(saved.scope)} to ${describeScope(edited.scope)}.`);
  }
  if (mayShortenSchedule(saved, edited)) sentences.push("It changes the times at which the cap holds.");
  if (tiers.indexOf(edited.tier) > tiers.indexOf(saved.tier)) sentences.push(`It lowers the tier, so ${edited.tier} tokens can lift the cap.`);
  return sentences;
}

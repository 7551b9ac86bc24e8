# A leader whose clock was ahead deleted acknowledged rules

**Found by** the review of the checks and known faults, run by a model. It has no script, since it needs a wrong clock on a store's host.

**Symptom.** Of 12,000 utility rules that ended in 8 h, 10,000 remained after two entries that were dated a day ahead and a corrected clock.

**Cause.** Each tier keeps 10,000 ended rules, and "ended" was judged by the leader's clock alone. The state follows a corrected clock, which
reactivates an ended rule, but nothing undoes a deletion.

**Fix.** A leader commits an entry every minute, so the state takes a step of over 2 minutes for a jump, and keeps the signed sum of the jumps.
A rule is deleted only if it has also ended by the clock less that sum. The sum is reset after 7 days without a jump. To bound memory, the oldest
ended rules are still deleted once a tier has 10,000 rules more than its limit.

| Rejected | Why |
|---|---|
| A fixed grace of some days | A clock that is years ahead defeats it. And 60,000 new ids a day would leave 420,000 ended rules for every takeover to decode, without any fault. |
| Delete only at the tier's limit | The same cost, with a million rules. |

**Tests.** `TestClockThatIsAheadDeletesNoRule`, `TestRulesThatEndedInAnOutageAreDeletedAfterTheJumpRetention`, `TestEndedRulesStayBoundedThroughClockJumps`.

**Cost and limits.** An outage looks like a jump, so for a week after one, deletions lag by its duration. An error of under 2 minutes, or one that
lasts for over a week, is not covered. A wrong clock still ends rules early until it is corrected, because the state has no other clock,
unless [a majority of the members contradicts it](wrong-clock-shifts-rules.md).

# A total counted one draining charger in every later depot

This is from a lead of an independent test, run by a model. Its case is `store-total-multiplies-draining-charger`.

**Symptom.** On real processes, a depot was removed while its charger was cut off at a fallback of 16 A, and 75 depots were then created. Each counted that charger.
A fleet total of 500 A held 1,216 A, read `blocked`, and stopped a vehicle in an unrelated depot until `topology isolate`. A removed uncontrolled OCPP charger never drains either.

**Cause.** Any new depot may be the removed site under other ids; see [topology edits](../topology-edits.md). A total adds up its depots, and so all these copies.

**Why each depot must count it.** For each of the 75, the history in which that one is the old site has the same writes, and neither protocol reports a charger's wiring.
To leave any one out would overdraw its fuse in that history. Only the sum is too high, since the charger is in one place.

| Option | Why not |
|---|---|
| Count it only in the first new depot | The site may be the second. |
| Only credit the total with the surplus copies | A budget is a cap on the root, and includes the copy. When the copy ends, the depot's own chargers can take that current before a lower budget is enforced, which exceeds the total. |
| Let owners leave such copies out of a budget | That would be right, but each total has other depots, so the ledger, the stored ceilings and the history need a sum for each budget. |

**Fix.** The total is credited with the fallbacks of all copies but one (`Budget.duplicate_amps`), and a budget falls in the same update as its copy. A rise of the credit frees nothing until the owner has reported on it.
With eight later depots, a vehicle elsewhere was stopped for 26 s and the total read `blocked`. Now none stops, and the total holds through a takeover and the end of the drain.

**Tests.** `totals_duplicates_test.go`. The simulation has only two sites, so we also ran 20,000 schedules of a build that credits every copy whose home depot is under the total. They had 976 rises of a credit and no violation.
Without the fall of the budget, the same seeds exceeded a total. The first such run showed that owners rewrite a copy's steps, so a copy now has no step below its fallback.

**Cost.** A depot's status shows its budget with the copy, and the rule's status without it.

**What remains.** The charger counts twice, as it does in a rename: its own depot may leave the total, and the one copy covers all phases. A limit above its fallback counts in every copy until its lease ends. In the ninth independent test of the fixes, run by a model, a leased OCPP charger thus stopped four depots for 75 s; about 30 runs of that test exceeded no total.
`TestTotalCountsADrainingChargerOnce` and `TestTotalCountsTheLeaseOfADrainingChargerOnce` are expected to fail. The experimental build counted it once, but relies on the home depot for the other site's phases and voltage, which we could not show to be safe.

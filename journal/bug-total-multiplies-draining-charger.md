# A total counts one draining charger in every later depot

This is from a lead of an independent test, run by a model. It stays open.

**Symptom.** On real processes, a depot was removed while its charger was cut off at a fallback of 16 A, and 75 depots were then created. Each counted that charger.
A fleet total of 500 A held 1,216 A, read `blocked`, and stopped a vehicle in an unrelated depot until `topology isolate`. A removed uncontrolled OCPP charger never drains either.

**Cause.** Any new depot may be the removed site under other ids; see [topology edits](topology-edits.md). A total adds up its depots, and so all these copies.

**Why each depot must count it.** For each of the 75, the history in which that one is the old site has the same writes, and neither protocol reports a charger's wiring.
To leave any one out would overdraw its fuse in that history. Only the sum is too high, since the charger is in one place.

| Option | Why not |
|---|---|
| Count it only in the first new depot | The site may be the second. |
| Credit the total with the surplus copies | A budget is a cap on the root, and includes the copy. When the copy ends, the depot's own chargers can take that current before a lower budget is enforced, which exceeds the total. |
| Let owners leave such copies out of a budget | That would be right, but each total has other depots, so the ledger, the stored ceilings and the history need a sum for each budget. |

We built none of these. `TestTotalCountsADrainingChargerOnce` is expected to fail.

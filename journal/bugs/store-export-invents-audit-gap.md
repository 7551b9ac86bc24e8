# The audit export reported stored entries as lost

- **Case:** `store-export-invents-audit-gap`, found by the independent test of the store, run by a model.
- **Symptom:** While the control leader's record replica was stopped, an export got a gap of 4,360 entries that the record store had, and a position beyond them.
- **Cause:** `readRecords` read an empty database instead of the missing one, so all that had left the queue passed for lost.
- **Fix:** A loss that the replica has not stored is reported only once that replica is proven current. Otherwise the query gets 503. The leader also hands over. See [Two groups](../two-groups.md).
- **Test:** `TestOnlyACurrentReplicaShowsThatDroppedFactsAreLost`, and the case.
- **Cost:** While the record store has no majority, an export that has fallen behind the queue gets 503 instead of a gap.

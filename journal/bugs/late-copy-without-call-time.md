# The late copy of a refused write applies if it has no call time

- **Found by:** a review of the documented exceptions, made by a model. The case `store-late-copy-undoes-deletion` shows its last part.
- **Symptom:** A client sends one `DELETE` to two nodes without `Ampgrant-Call-Time`. The first gets 404, and the second deletes a rule that was created since.
- **Cause:** The late copy and a deliberate new attempt with the same key have the same bytes.
- **Fix:** If a deletion, isolation, reset, retirement or reinstatement had no target, the store records the refusal under its key and body. Such a write can succeed only by undoing a later event. Another request may still use the key.
- **Test:** `TestLateCopyOfARefusedDeletionIsRefusedWithoutACallTime`.
- **Cost:** A deliberate repeat of such a write needs a new key or the header.

The late copy of a refused `PUT` restored 500 A over a newer 10 A on real processes. Clients do repeat those unchanged once the cause is fixed, and are promised that they may; see [client failover](../client-failover.md).
So the store records such a refusal with a hash of the ETags that the write replaces, and refuses a repeat only if that has changed. Safety cuts are exempt.
The tests are `TestLateCopyOfARefusedPutIsRefusedWithoutACallTime`, `TestLateCopyOfARefusedDepotIsRefusedWithoutACallTime` and `TestRefusedPutCanBeRepeatedIfItUndoesNoWriteOrIsASafetyCut`.
It costs a record and a lookup of each rule for such a refusal, and a new key if the cause is fixed by a write of the same rule or of the topology.

A rule that was absent at the refusal, and was created and deleted since, was still created again, because a deleted rule leaves no version.
A count of all deletions would refuse nearly every repeat in a busy cluster, and tombstones would cost every deletion.
So the store watches only the absent ids of such refusals, and notes the revision of each one's latest creation (`TestLateCopyOfARefusedPutUndoesNoDeletion`).
That costs 16 bytes for each id, up to 5 MB. Above 200,000 ids the table is cleared, and the earlier refusals then need a new key (`TestOverflowOfWatchedRuleIDsHidesNoCreation`).

The time at which an api node receives a request cannot replace the header, since the delay may be in the network or in a frozen node's socket.

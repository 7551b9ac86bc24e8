# The late copy of a refused write applies if it has no call time

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** A client sends one `DELETE` to two nodes without `Ampgrant-Call-Time`. The first gets 404, and the second deletes a rule that was created since.
- **Cause:** The late copy and a deliberate new attempt with the same key have the same bytes.
- **Fix:** If a deletion, isolation, reset, retirement or reinstatement had no target, the store records the refusal under its key and body. Such a write can succeed only by undoing a later event. Another request may still use the key.
- **Test:** `TestLateCopyOfARefusedDeletionIsRefusedWithoutACallTime`.
- **Cost:** A deliberate repeat of such a write needs a new key or the header.

What remains is the late copy of a refused `PUT`. Clients do repeat those unchanged once the cause is fixed, and are promised that they may; see [client failover](client-failover.md).
`TestLateCopyOfARefusedPutIsRefusedWithoutACallTime` is expected to fail.
The time at which an api node receives a request cannot replace the header, since the delay may be in the network or in a frozen node's socket.

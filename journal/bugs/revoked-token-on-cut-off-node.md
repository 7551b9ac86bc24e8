# A cut-off api node accepts a revoked token for status queries

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** `/v1/cluster` and `/v1/identity` accepted it on any cut-off node, and depot queries if the depots' owners were cut off too.
- **Cause:** These queries go by the last known tokens, so that they work without a quorum.
- **Fix:** Partial. Both endpoints now answer 503 if a controller shows that the store has a majority, as depot queries did.
- **Test:** `TestCutOffNodeGoesByItsTokensOnlyWhileTheOwnersAreCutOffToo`.
- **Cost:** `cluster status` needs another api node in that case.

A node whose controllers are cut off too cannot tell that from a lost quorum, in which status must still answer. No revocation of a token or key can reach it. It can change nothing meanwhile.
So no fix is possible for that case: the node receives the same messages in both, and a refusal would end status in every loss of the quorum.
That was wrong: [a lease and a signed token](../revocation.md#tokens-on-a-cut-off-api-node) fixed it later.

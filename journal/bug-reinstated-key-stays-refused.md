# A node that missed a key's reinstatement stayed cut off

Case: `recovery-reinstated-key-stays-refused`. Found by the independent test of recovery, run by a model.

**How it showed.** An api node was partitioned while a store's key was reinstated. That store then led, and the node refused it for good.

**Cause.** Revoked keys came only from the leader.

**Fix.** Every member's status has the revoked keys and their revision. A controller, gateway or api node without a leader takes a list that is newer than its own.

**Test.** `TestClientWithoutALeaderTakesNewerRevokedKeysFromAFollower`.

**Cost and limit.** 32 bytes for each revoked key, twice a second. By reading, a store member that missed the reinstatement still refuses that leader until another one leads.

# A node that missed a key's reinstatement stayed cut off

Case: `recovery-reinstated-key-stays-refused`. Found by the independent test of recovery, run by a model.

**How it showed.** An api node was partitioned while a store's key was reinstated. That store then led, and the node refused it for good.

**Cause.** Revoked keys came only from the leader.

**Fix.** Every member's status has the revoked keys and their revision. A controller, gateway or api node without a leader takes a list that is newer than its own.
A store member had the same fault, and stayed without a leader. It now asks its peers for their lists once a second while it has revoked keys and no leader.

**Test.** `TestClientWithoutALeaderTakesNewerRevokedKeysFromAFollower`, `TestMemberThatMissedTheReinstatementOfItsLeaderRejoins`.

**Cost and limit.** 32 bytes for each revoked key, twice a second.

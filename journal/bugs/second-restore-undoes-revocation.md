# A repeated restore undoes a revocation, although the nodes kept running

- **Case:** `fixes2-second-restore-undoes-revocation`, found by a model's test of [the first fix](restore-undoes-revocation.md).
- **Symptom:** One member of a restore started, and the restore was repeated. A revoked token then deleted a safety rule.
- **Cause:** A node took the list with the highest revision. That of a restore is the wall clock, although it has only the backup's revocations.
- **Fix:** Only a confirmed store's list replaces the node's. That of an unconfirmed restore is added once another restore follows.
- **Test:** `TestRevocationsOutlastAnUnconfirmedRestore`.
- **Cost:** A key that was reinstated between the backup and two restores is revoked again.

That list at first took the restore's revision, so the emptier one of a restarted node could win (`fixes2-restarted-node-hides-revocations`). It now ranks by the confirmed list,
and the store takes revoked tokens from every list (`TestListOfARestartedNodeRanksBelowThatOfARunningOne`, `TestEachNodesRevokedTokensCountInAnyOrder`).
That rank then lost a key which was revoked during the first restore, if no node had seen a confirmed store (`fixes4-second-restore-reinstates-key`). One revision cannot order both
kinds of list, so each has its own (`TestKeyThatWasRevokedInAnEarlierRestoreIsRevokedOnce`).
That gave the keys of the first restore's backup the restore's revision too, so they outranked a reinstatement in a newer backup (`tools3-second-restore-revokes-reinstated-key`).
They now keep their backup's revision, and the recovery lists the later ones (`TestSecondRestoreTakesOnlyTheKeysRevokedDuringTheFirst`).

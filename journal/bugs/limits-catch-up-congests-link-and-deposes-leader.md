# A catch-up on a slow link never ended

Case: `limits-catch-up-congests-link-and-deposes-leader`.

- **Found by** the independent test of the limits, run by a model. Behind 4 Mbit/s, no write was saved for 100 s after the leader's death, in over 30 terms.
- **Cause.** The follower had an unbounded backlog. Its catch-up lost heartbeats, which deposed the leader, and each term sent the same data again.
- **Fix.** The backlog is bounded, nothing is sent twice, and the leader waits longer for a follower that it needs. [The design](../failover-backlog.md#the-catch-up) has the figures.
- **Tests.** `TestCatchUpOverASlowLinkSendsLittleTwice`, `TestSnapshotTransferOutlastsItsTerm`, `TestLostHeartbeatsOfANeededCatchUpDeposeNoLeader` and `TestRandomFaultsWithSlowMembersLoseNothing`.
- **Cost.** A leader that loses such a follower steps down after 2 s instead of 0.5 s. A failed snapshot transfer is repeated 1 s later instead of at once.

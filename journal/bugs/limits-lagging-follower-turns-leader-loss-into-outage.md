# A follower fell behind unnoticed, so the leader's death stopped all writes

Case: `limits-lagging-follower-turns-leader-loss-into-outage`.

- **Found by** the independent test of the limits, run by a model. With one zone 70 ms away and 1% loss, a safety write took 25 to 40 s after the leader's death, and all leases expired. Status had said healthy.
- **Cause.** Routine writes were admitted at the rate of the fastest majority, and the next leader needs the other follower's log.
- **Fix.** They follow the progress of the followers that a failover needs. [The design](../failover-backlog.md) has the options and the figures.
- **Tests.** `TestFailoverWaitsForNoBacklog`, `TestFollowersThatNoFailoverWaitsForLimitNothing` and `TestLaggingFollowerSlowsOnlyRoutineLanesAndStopsNone`.
- **Cost.** In that network, about 4,100 of the peak's 5,000 changes/s are now saved, and the others get 429.

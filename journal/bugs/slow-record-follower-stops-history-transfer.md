# A slow record follower stopped the transfer of the history

- **Found by** a run with 600,000 chargers, read by a model. The first [bound on a failover's backlog](../failover-backlog.md) caused it, and was never released.
- **How it showed.** The queue of audit entries grew for 90 s until it was full, and operators then waited for 8 s. Entries were probably dropped afterwards.
- **Cause.** The record leader held those entries back for followers whose state machines lagged, although the controllers' reports caused that lag.
- **Fix.** The record group [bounds only the lag of its logs](../failover-backlog.md#what-600000-chargers-showed), and holds a batch for at most 1 s.
- **Tests.** `TestFollowersThatNoFailoverWaitsForLimitNothing` and `TestOnlyTheStoresBatchesWaitForALaggingFollower`. No case shows it on real processes.
- **Cost.** Nothing bounds how far the record followers lag in applying.

# One large batch bypassed the bound on a follower's lag

- **Case:** `load-batch-before-failover-stops-writes`, also with `degraded`
- **Found by:** the independent test of load, run by a model.
- **How it showed:** With the third store behind 4 Mbit/s, the leader's death a second after a batch stopped safety writes for 8 to 35 s, and could expire all leases.
- **Cause:** The bound took effect only once a lag had lasted 500 ms.
- **Fix:** Large routine writes have [a window for that follower](../failover-backlog.md#a-burst). That entry has the other options. The case now accepts 504 for its batch.
- **Tests:** `TestBurstIsAdmittedAtTheRateOfTheFollowerThatAFailoverNeeds`, `TestLackOfBurstRoomHoldsOnlyLargeRoutineWrites`
- **Cost:** One slow follower of three slows large writes down to its rate, and one that hangs delays them for 1.5 s.

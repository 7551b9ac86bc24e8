# The cluster read healthy while no write committed

Case: `record-healthy-while-no-write-commits`. Found by the independent test of recorded load, run by a model.

**How it showed.** With both followers' disks stalled for 30 s, safety writes got 504, and `cluster status` named no problem.

**Cause.** Readiness rested on heartbeats, which need no disk.

**Fix.** A member whose write has taken eight election timeouts, 2 s by default, is not ready. Its peers stop counting it as healthy in their metrics once it lags too.

**Test.** `TestStalledDiskMakesAMemberUnhealthy`.

**Cost and limit.** No cost. A rule's status still changes at its start or end only when an entry commits.

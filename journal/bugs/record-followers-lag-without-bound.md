# The record store's followers fell behind without bound

- **Found by:** the runs with 600,000 chargers, by a model.
- **How it showed:** Two followers that lost a quarter of their CPU time or more were 20 to 70 s behind in applying.
- **Cause:** Nothing slowed the controllers' reports down, which are most of that work.
- **Fix:** They [wait for the followers' databases](../failover-backlog.md#what-600000-chargers-showed). That has not run at the size at which it failed.
- **Tests:** `TestApplyRoomBoundsTheStateMachinesOfAGroupThatLimitsOnlyItsLog`, `TestOnlyTheControllersReportsWaitForALaggingDatabase`
- **Cost:** Energy and events are stored later while both followers are slow.

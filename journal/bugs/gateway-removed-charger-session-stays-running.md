# A removed charger's session stayed running

Case: `gateway-removed-charger-session-stays-running`. Found by the independent test of the gateway, run by a model.

**How it showed.** The session read `running` for good.

**Cause.** Only a later report of its connector ended a session.

**Fix.** The record store's leader ends what has left the topology. See [the design](../stable-records.md).

**Test.** `TestLeaderEndsTheSessionsAndStatesOfRemovedChargers` and `TestRemovalEndsASessionUntilItsChargerReportsItAgain`.

**Cost.** The leader scans the accounts and states all the time, with pauses of 100 times the duration of each read.

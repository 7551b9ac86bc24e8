# An OCPP charger on a new connection was sent 0 A, although there was room

Both causes were found by the deterministic simulation, run by a model. Neither was run on real processes.

| Seed | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `840010043@TestLeaseOverloadOCPPSchedules` | After a takeover, the outdated report of a dead connection showed no vehicle. The new connection's report voided the withdrawal that followed, and the next grant was 0 A | After a discard the owner went back to the reported limit. On a new connection that is 0 A, for "unknown" | Until a grant is accepted, it goes back to its latest grant without `requires_idle`, or to the stored target | `TestVehicleThatVoidsAWithdrawalOnANewConnectionIsNotStopped` |
| `900014076@TestOCPPSchedules` | A charger's answer was lost with its connection. It returned a lease later, and got 0 A before its limit | A charger that accepts nothing for a lease gets only its fallback, so that it holds no current for ever. That time ran on across the reconnect | A new connection starts it again, unless the charger refuses grants or has answered none on two connections in a row | `TestOCPPChargerThatReturnsAfterLostAnswersIsNotStopped`, `TestOCPPChargerThatReconnectsAndAcceptsNothingLosesItsCurrent` |

**Cost.** A charger that reconnects and still answers no grant keeps its current reserved for up to two more leases.

**Two other seeds** probably have the cause of a known fault, by their traces. In `900003701@TestQuirkSchedules`, a gateway stopped two sessions for a cap, and it and the controller failed while depot writes were being lost, so neither was resumed.
In `845060022@TestOfflineOCPPSchedules`, the connector had no transaction and started none within a minute at 6 A. The owner then gave those 6 A to a waiting vehicle, which is right. Why that session had not resumed was not traced.

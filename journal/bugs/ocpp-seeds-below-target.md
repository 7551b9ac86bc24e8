# Three schedules left an OCPP charger away from its target

Seeds 3527005535, 3541010006 and 7712392141 violated P4 at cd1c64c. All pass since 493658d, which changes their timing, so a model traced them at cd1c64c.

| Seed | Cause | State |
|---|---|---|
| 3527005535 | The gateway stopped a session for a cap. The charger rebooted before the store had that record, so its `Finishing` passed for the driver's stop. | 8fc9e12 fixes this cause, with `TestStopThatNeverReachedTheStoreIsResumed`. |
| 3541010006 | The same, with the connection lost between the stop and its report. | Likewise. |
| 7712392141 | A fault of the simulation. A paused gateway gave up its connection to the CSMS, and the model never opened another. A billing message then waited for ever. | The model dials again. With only that change, the seed passes at cd1c64c. |

The first two were matched to their fix by their traces. It does not apply to cd1c64c, so they stay in `unfixed_passing_seeds.txt`.

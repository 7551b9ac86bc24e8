# A charger whose setup a restore had lost took an uncontrolled neighbour's current

**Found by** the OCPP schedules of the deterministic simulation (seed 12007001396 at 10bbe4c), written by a model. The seed then passed by a change of timing, and was traced at that commit.

**Symptom.** 26 A under an `enforced` cap of 19 A, which had held by a trusted charger at 0 A beside an uncontrolled one that ignores its profiles.

**Cause.** The backup had a failed setup of the trusted charger, and the repeated setup failed too. It then passed for a charger on which no cap has ever relied, and rose into what its neighbour seemed to have given up (O11).

**Fix.** The former owner's report marks a setup that the backup lacks. A charger with that mark takes no such current until it is set up again.

**Tests.** `TestReportShowsThatACapMayRelyOnALostSetup`, `TestChargerWhoseSetupARestoreHasLostTakesNoCurrentFromAnUncontrolledOne`.

**Cost.** After a restore, a model whose setup never completes needs room for its limit beside its neighbours' hardware maximums, or `trust: uncontrolled`.

**What remains.** If the backup shows a rejected guard and the former owner is lost too, nothing knows of the setup.

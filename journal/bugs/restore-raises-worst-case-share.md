# A restore raised a worst-case share

**Found by** the edit schedules of the deterministic simulation (seed 7525), written by a model.

**Symptom.** 57 A beside a base load of 41 A on a rating of 89 A, after the restore of a backup that had a charger on its former wires.

**Cause.** A grant that repeats the present limit is no increase now, but it is one after the readings end if its share is higher.
S15 did not cover shares, so the owner filled the headroom that the backup's topology showed.

**Fix.** Until the confirmation, a share is at most the one that the charger is known to have.

**Failed attempt.** At first that was only its fallback for 10 s, so a safety cut just after a restore stopped vehicles that had a share. An end-to-end test showed it.
The answer to a fence now says that its list of steps is complete, and the share is read from that.

**Tests.** `TestSafetyCutAfterARestoreKeepsTheShareThatAChargerReports`, `TestUnconfirmedRestoreRaisesNoWorstCaseShare` and `TestEditSchedules`. Two scenarios of `failed_meter.txt` now confirm their restore, because they check how shares rise.

**Cost.** A vehicle whose share was 0 A stops when the readings end, until the confirmation or a reading from a later token.
Firmware that lists no steps drops to its fallback until then, if a safety cap cuts it within 10 s of its fence.

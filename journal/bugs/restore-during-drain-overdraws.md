# After a restore, a draining charger counted by its old config only

**Cases.** `recovery-restore-moved-charger-overdraws`, `record-restore-during-drain-overdraws`.
**Found by** the independent test of recovery, and that of recorded load with faults, each run by a model.

**Symptom.** An offline charger had been moved and given a fallback of 16 A. After a restore it counted at 6 A, and 42 A stayed on a rating of 32 A.
That took either a repetition of the lost edit, or a backup from during the drain.

**Cause.** A draining slot has the config from before the edit. But in the lost generation the charger had finished its drain, and held grants of the new config.

**Fix.** A restore, and each edit before its confirmation, raises a draining record and its foreign copies to the bounds of the charger's next config. If that has a longer lease,
the limit counts until the charger answers, because the owner knows only the old lease.

**Tests.** `TestRestoreCountsADrainingChargerByItsNextConfigToo`, `TestRepeatedMoveCountsADrainingChargerByItsNextConfigToo`.

**Cost.** A charger that never got those grants counts at them too, until it answers.

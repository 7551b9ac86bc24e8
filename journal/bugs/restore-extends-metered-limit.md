# After a restore, a limit moved to other readings beside a lost high one

- **Found by** a sweep of the deterministic simulation (`820008577@TestOfflineEditSchedules`).
- **How it showed:** 58 A on a rating of 55 A. A meter read 35 A above its maximum of 29 A and stopped, and the restore lost that reading. A charger had 8 A, with a step to 0 A at the end of the readings. The new owner moved that step on with each reading of another meter.
- **Cause:** Beside a silent meter, a limit could move to later readings if it fitted beside that meter's `max_base_load_amps`. That maximum is what the restore may have lost. The rename in the schedule played no part.
- **Fix:** While a depot is unconfirmed or held, and a circuit with a base load has no valid reading, no limit outlasts the predecessor's readings. The chargers keep their worst-case shares.
- **Also considered:** holding back only for a meter that the backup knows, which misses one that was down at the backup; and a witness that names its high readings, which needs three new fields.
  Both would keep current that a real restore loses anyway: it disables the meters' tokens or refuses their lower readings, and a reading lasts 10 s.
- **Test:** the regression "lost reading of a silent meter", which failed in 44 of 400 schedules. It has a mutation.
- **Cost:** Until such a depot is released, its meters free no current.

# After a restore, a cut-off charger does not count where its controller reports it

- **Cases:** `fixes2-restore-ignores-reported-depot`, `fixes2-restore-omits-reported-displacement` and `fixes2-restore-lost-circuit-skips-parent`, found by a model's test of [the reports](restore-loses-evidence.md).
- **Symptom:** 48 A on a rating of 32 A without end, for a charger that was moved and removed, added and moved, or added on a new circuit since the backup.
- **Cause:** The merge took a known charger's record and ignored its slot, as if the admin repeated every edit. The current topology skips those in between. An unknown charger's ancestors came only from the state's circuits.
- **Fix:** A reported slot waits until the state counts the charger there. At the confirmation, a charger that has not answered drains, and counts on the reported depot, circuits and phases too. An unknown circuit stands for its reported ancestors, and for each circuit that the report lacks.
- **Test:** `TestSilentChargerCountsWhereItsOwnerReportsIt`.
- **Cost:** Such a charger gets no current until it has acknowledged 0 A or is isolated, even if it was isolated before the confirmation.

# A depot that drained after a restore was no longer awaited

- **Cases:** seed 21000191212 (`TestEditSchedules`). On real processes, `recovery-removed-depot-is-not-unreported` shows the missing depot; the wrong status was not reproduced there.
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A backup lacked a charger's overdraw and the rename of its depot. The rename was repeated, and its drain ended before the former owner had reported. A cap of 14 A read `enforced` beside an exposure of 16 A (P1).
- **Cause:** `describeRecovery` listed only depots that still exist, so neither status nor a confirmation waited for that report, and the review did not name the depot. An api node also withheld status only in the listed depots, although their chargers may have moved. The simulation had always withheld it in all.
- **Fix:** A removed depot stays in the list until its report arrives. An api node withholds the status of all depots while the list is not empty, for at most 5 s.
- **Tests:** The seed, `TestDepotThatDrainsAfterARestoreStaysUnreportedUntilItsReport` and `TestRuleIsNotEnforcedWhileAnotherDepotIsUnreported`. Each fails without its part of the fix.
- **Failed attempts:** None.
- **Cost:** If any depot has no report, every rule reads `enforced` up to 5 s later. No cut waits. The review also names a depot that had drained before the restore, and so had no owner.

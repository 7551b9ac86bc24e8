# After a restore, an offline depot stops the vehicles of the other depots under a total

- **Case:** `tools2-restore-stops-depots-under-total`, found by the second independent test of the tools, run by a model.
- **Symptom:** Two vehicles fell from 18 A to 0 A, and stayed there until the confirmation.
- **Cause:** The offline chargers count at `max_amps` for a lease. The division served that as fixed load, before any minimum.
- **Fix:** A restore marks the totals that held in its backup. Until such a total holds again or is changed, the part of an estimate above its fallback pauses no vehicle. If the offline chargers did get that current after the backup, the others were cut for it, and no limit rises.
- **Test:** `TestOfflineDepotPausesNoVehicleUnderATotalThatHeldInTheBackup`.
- **Cost:** The other vehicles still fall to their minimums until the confirmation.

A model's test of this fix found two gaps.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `tools3-restore-stops-depots-beside-fallbacks` | The restore also raises fallbacks, which no lease ends. | None. We excused that rise too, and undid it: a total that had been raised after the backup then stayed at 44 A of 36 A (`fixes6-restore-excuses-real-fallbacks`). The former owner's report could tell the two apart, if it is of the last epoch. | `TestAssumedFallbacksPauseNoVehicleUnderATotalThatHeldInTheBackup`, expected to fail |
| `tools3-old-backup-with-removed-depot-stops-total` | The migration to version 4 forgot a removed depot's report before the totals were marked. | They are marked first. | `TestTotalWithARemovedDepotHoldsInABackupOfVersion3` |

No report proves that its epoch was the last. A controller that started after the backup may have taken the depot, raised its fallbacks and ended with the stores.
The restored store gets the same inputs with and without that, so to trust the reported fallbacks would exceed the total in one of the two histories. The first gap therefore stays open.

## The fix depended on a race

A model ran the first case again, because a script of it had passed once and failed once. With the chargers offline throughout, all 10 runs passed, also with changing demand or a takeover.
When 16 chargers returned 30 ms apart before the confirmation, both vehicles of the other depot stopped in 10 of 10 runs. We cannot tell whether the earlier failure was this one.

- **Cause:** The store took the fixed current from the owner's demand, and its excused part from the records. An owner renews its demand at most every 50 ms, but writes a record at once. A charger that had just answered thus still counted at `max_amps`, and was no longer excused.
- **Fix:** The demand states its own estimated part, and the higher of the two counts. All 10 runs pass.
- **Rejected:** To excuse all that the records do not show as fixed would also excuse real current whose record is late. To report before each write would still miss a demand that waits for its allocation.
- **Tests:** `TestDemandThatIsOlderThanTheRecordsPausesNoVehicleAfterARestore`, `TestDemandStatesItsEstimatedPartAfterARestore`, and the script of the first case.
- **Cost:** One field in each demand.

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

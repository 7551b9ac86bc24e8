# An unconfirmed restore erased the steps of a lost cap

- **Cases:** `recovery-restore-erases-secured-steps`
- **Found by:** the independent test of recovery, run by a model.
- **How it showed:** 64 A under a secured cap of 20 A that the backup lacked, while the restore was unconfirmed. The chargers' boot currents rose from 10 A to 16 A.
- **Cause:** A grant replaces a charger's steps, and the new owner had no record of them.
- **Fix:** The answer to a fence lists the pending steps, and a gateway lists those of an OCPP charger's accepted grant. Until the confirmation, every grant repeats them.
- **Tests:** `TestUnconfirmedRestoreKeepsTheStepsOfALostCap`, `TestUnconfirmedRestoreKeepsTheStepsOfAnOCPPCharger`
- **Rejected or failed:** Repeating the step at the end of a reading stopped vehicles in two scenarios of `failed_meter.txt`, so in a metered depot a step within 10 s of the fence is left out. Renewing no lease would keep the steps of any firmware, but puts the whole fleet at its fallbacks 30 s after each restore.
- **Cost:** A new field in `Status`. A repeated step is not timed again, so it stays up to 1% early, and it applies even if its cap is deleted before the confirmation.
- **Still open:** Firmware that does not report its steps loses them, and the case's script has such firmware. A charger whose lease ends before the start has no step unless its fallback exceeds its share of the cap, so nothing is left of that cap. Neither can be fixed, since no server has the information.

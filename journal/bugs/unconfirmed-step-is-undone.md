# A charger's step was undone before a restore was confirmed

- **Found by:** the independent test with a recorded load, run by a model.
- **How it showed:** In 14 restores, a limit rose again from 0 A four times before the confirmation. The two that were read lasted 0.03 and 0.36 s.
- **Wrong guess:** A restore, takeovers and a scheduled cap alone gave no rise in 1,000 simulated schedules. With a cap that is saved after the restore or postponed, and other rule changes, about 1 in 100 had one. Which of the causes below the recorded load met is not known.
- **Causes:** Grants repeated only a predecessor's steps. An owner's own step could move to a later time while the charger took it, because a newer reading allowed that or the cap was postponed.
- **Fix:** Until the confirmation, each grant also repeats the own steps that have passed or are due within 5 s.
- **Rejected:** Repeating all own steps. A step that is hours away is 3% early, and a deleted cap would stop vehicles.
- **Test:** `TestNoGrantUndoesADueStepOfAnOCPPChargerBeforeTheConfirmation`
- **Cost:** A cap that is deleted or postponed within 5 s of the step stops the vehicle until the confirmation.
- **Regression:** A passed step kept one of a profile's two steps, so a later cap of 0 A moved forward to the next one and stopped the vehicle until the confirmation (`fixes22-due-step-advances-later-stop`, from the independent test of the fixes, run by a model). A grant now leaves out each repeated step that is not below its limit (`TestPassedStepMovesNoLaterStopForwardBeforeTheConfirmation`).
- **Native chargers:** The sixth independent test of recorded load, run by a model, showed the same for a cap that is deleted just after a native charger's early step (`record6-unconfirmed-restore-undoes-step`). Every grant now has `forbids_increase` until the confirmation (`TestNoGrantUndoesAStepOfANativeChargerBeforeTheConfirmation`). So a renewal that just misses the end of a lease or a reading leaves the lower limit until then, as a later one always did. Firmware that ignores the field still rises (`TestOldFirmwareUndoesNoStepBeforeTheConfirmation` is expected to fail).
- **Open:** 4 of 5,000 such schedules still had a rise. In two, the charger's clock went back just after the step, and it followed the same profile again, which no grant can prevent (`clock correction just after a step` in `TestKnownFaults`). In two, a renewal arrived just after the end of the lease. The ledger counts both currents, so no cap depends on them.

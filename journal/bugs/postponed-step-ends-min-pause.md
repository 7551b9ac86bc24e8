# After an edit, an OCPP charger stepped too early and was restarted within its pause

- **Cases:** `record2-postponed-step-ends-min-pause`
- **Found by:** the second independent test with a recorded load, run by a model.
- **How it showed:** A charger stopped about 8 s too early for a cap of 0 A, and charged again 0.2 to 1.2 s later, with `min_pause_seconds: 60`.
- **Cause:** After an edit the gateway hands over its last clock reading, which counts as just received. Only the first grant waited for a new one, so a later step was early by that age. [The timers](early-step-ignores-timers.md) had the same error, so the next reading postponed a step that had passed.
- **Fix:** Any grant with a step inside its lease waits up to 2 s for a second reading, unless it is a cut. The timers date a step by the gateway's clock in the latest `Status`.
- **Tests:** `TestNearStepAwaitsANewReadingAlsoAfterTheFirstGrant`, `TestRenewalPostponesNoStepThatAnOCPPChargerHasTaken`
- **Cost:** One more `GetCompositeSchedule` for a cap that is saved within a third of a lease after a takeover or an edit.

# A takeover, a move or a step ended a vehicle's timers

- **Cases:** `record-takeover-ends-min-pause`, `grants-move-between-depots-ends-min-pause`, `record-increase-after-step-ignores-interval`
- **Found by:** the independent test of the controller and the check of a recorded load, both run by a model.
- **How it showed:** A pause of 30 s ended after 5 s, and a charger with an interval of 60 s rose five times in 24 s.
- **Cause:** A new owner read the stored target after its first Step had replaced it. A charger that an edit brought in inherited nothing. And an increase was judged against the previous grant, not against what a step had left of it.
- **Fix:** A vehicle keeps whether its stored target was 0 A, and inherits both timers as soon as the store's clock is known. An increase is judged against `getRemainingLimit`.
- **Tests:** `TestPauseOutlastsATakeoverThatStepsBeforeItsFirstConfirmation`, `TestTimersOutlastAMoveToAnotherDepot`, `TestIncreaseAfterAStepStartsAnInterval`
- **Cost:** A vehicle that a move has stopped waits out its pause in the new depot. After a reboot or an expiry, a charger stays at its fallback until its interval ends.

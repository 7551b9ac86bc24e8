# A vehicle's timers ignored a step that the charger took early

- **Cases:** `record2-early-step-ignores-timers`
- **Found by:** the second independent test with a recorded load, run by a model.
- **How it showed:** With `settle_seconds: 15` and timers of 60 s, two chargers were back at 32 A 0.6 s after their steps, once the scheduled caps were deleted.
- **Cause:** The timers went by the ledger, where a step passes at its cap's start. The charger takes it earlier by its settle time, and an OCPP charger by about a minute.
- **Fix:** Delivery follows the times of the steps that it has sent, and the timers count each from then.
- **Tests:** `TestTimersCountFromAStepThatPrecedesItsCapByTheSettleTime`, `TestPauseCountsFromTheEarlyStepOfAnOCPPCharger`
- **Failed at first:** The next renewal, of 0 A, started the pause again. A grant now starts one only if the steps had left the vehicle running.
- **Remainder:** A grant that is sent just before a step, or within 100 ms after it, can still overtake it.

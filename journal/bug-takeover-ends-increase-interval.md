# A takeover just after an increase ended its interval

- **Cases:** `record3-takeover-ends-increase-interval`
- **Found by:** the third independent test of recorded load, run by a model.
- **How it showed:** The owner was killed as an increase arrived. The next one followed after 2 s instead of 15 s.
- **Cause:** An increase within the ceiling waits for no write, and a successor knew only the stored interval.
- **Fix:** A native charger that answers a fence with more than its stored target starts an interval. The write that accompanies its increase has the interval too.
- **Failed attempts:** The first part alone still failed on real processes, where the target was stored one write before the interval. Applying the second part to OCPP changed the timing of at least five seeds with other open faults, so that they no longer showed them.
- **Test:** `TestTakeoverJustAfterAnIncreaseEndsNoIncreaseInterval`
- **Cost:** A cut that was stored but not delivered before a takeover also starts an interval.
- **Still open:** An increase whose target was stored earlier, and any on OCPP, whose chargers may report no limit (`TestTakeoverEndsNoIntervalOfAnIncreaseWhoseTargetWasStoredFirst` shows the former). Each increase would have to wait for the write of its interval. That was not tried.

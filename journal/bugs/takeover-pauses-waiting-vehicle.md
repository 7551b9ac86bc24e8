# A takeover started a minimum pause for a vehicle that was only waiting

- **Cases:** `record5-takeover-pauses-waiting-vehicle`
- **Found by:** the fifth independent test of recorded load, run by a model.
- **How it showed:** A vehicle that never had current started after 78 s instead of 23 s.
- **Cause:** The store had its target, so the [fix for unstored stops](takeover-loses-unstored-pause.md) took its 0 A for one.
- **Fix:** A vehicle at a native charger with a minimum pause has a stored target of 0 A until it is granted current.
- **Failed attempt:** On OCPP, the same let a successor stop a vehicle that had just started (`fixes14-takeover-stops-started-vehicle`, `TestStartOfAnOCPPVehicleWithoutAnIncreaseIntervalIsStoredAtOnce`). So the late start remains there if `min_increase_interval_seconds` is 0.
- **Test:** `TestTakeoverStartsNoPauseForAVehicleThatWasWaiting`
- **Cost:** Its target is stored up to 1 s after its start. That timing makes 9 seeds of other open faults pass, which are now in `unfixed_passing_seeds.txt`: 3515003871, 3536034057, 3544012192, 34000054573, 34000133020, 27254, 87354039809, 87354128801, 87354243938.
- **Second case:** In a recorded load, a native charger's vehicle that was stopped before a confirmation waited for its pause again after it. Fixed scenarios showed no second pause. Of 8,000 random ones, 105 did, and in those that were read the owner's writes had been lost. The successor dated the stop by `stopped_at`, and then started a whole pause for the unstored stop all the same. It now does that only for a stop without a date (`TestSuccessorCountsAnUnstoredPauseFromTheReportedStop`). The 12 that remain have a reboot, which loses that date. Whether the recorded case had this cause is not known.

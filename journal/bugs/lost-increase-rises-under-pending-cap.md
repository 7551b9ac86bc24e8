# The cut of a lost increase raised a charger under a pending cap

- **Found by:** the deterministic simulation and a review of the known faults, each run by a model.
- **How it showed:** A charger had 7 A, and its increase to 32 A was lost. A cap of 20 A then gave it 10 A, while its neighbour still drew 32 A.
- **Cause:** The native machine took its latest grant for what the charger has, acknowledged or not. The OCPP machine goes by the accepted one.
- **Fix:** Under a pending cap, an unacknowledged grant counts only up to the reported limit or the vehicle's minimum, whichever is higher. More needs headroom.
- **Test:** `TestNoLimitRisesUnderAPendingCapAfterALostIncrease`
- **Wrong guess:** The fault was first left open because a cut to the reported limit could stop a vehicle. That is true only below its minimum.
- **Cost:** If a cap arrives while the acknowledgement of an increase is on its way, that charger is cut further than necessary until the cap has room, and for its `min_increase_interval_seconds`.
- **Later:** A vehicle whose start was lost still rose from 0 A to its minimum, and so did one whose lease had ended unseen. The owner cannot tell those from a lost acknowledgement, but the charger can. Grants under a pending cap now have `forbids_increase`, also in place of the repetition of an earlier increase (`TestNoVehicleStartsUnderAPendingCapAfterALostIncrease`, `TestGrantThatForbidsAnIncreaseRaisesNoLimit`). The charger lowers such a grant instead of discarding it, because only an acknowledgement releases the lost one. It costs a field in the protocol.
- **Regression:** A withheld start used up its increase interval at 0 A (`fixes8-withheld-start-uses-up-interval`, found by the eighth independent test of the fixes, run by a model). That interval now ends unless a higher limit was reported (`TestWithheldStartUsesUpNoIncreaseInterval`).
- **Still open:** Firmware that ignores the field (`TestOldFirmwareStartsNoVehicleUnderAPendingCapAfterALostIncrease`).

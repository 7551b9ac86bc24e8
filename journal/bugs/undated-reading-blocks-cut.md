# Vehicles stopped because a new owner could not cut them under an undated reading

- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** One of two meters stopped just as a new controller took over under a new store leader. Two chargers had 22 A, and 20 A each would have fitted without that meter. Both stopped for half a second when their inherited grants stepped down to a worst-case share of 0 A.
- **Cause:** Limits may move to the other meter's reading only once their sum fits without the stale one, so both needed a cut first. A cut must end with the stale reading, which this owner could not date. The only grant left was the share of 0 A.
- **Fix:** The answer to a fence lists the predecessor's steps. A cut that steps no later than the first of them allows less at every instant than the grant in force, whatever the reading's age. The step is bounded on the charger's own clock, since a delayed answer makes it seem later. An increase, a reboot or any other grant ends that exception.
- **Tests:** `TestMeterThatStopsAsAControllerStartsStopsNoVehicle`, `TestCutAfterADelayedFenceStepsNoLaterThanThePredecessorsGrant`, `TestCutOnAnUndatedReadingEndsWithItIfNoChargerAnswers`
- **Remainder:** Firmware that does not list its steps still stops. After a restore, the lost reading may have been a high one, so the exception does not apply.

# One early stop made another van `on_track`

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A driver stopped at 65% of the need. A van that could get 88.3 of 94 kWh then read `on_track`.

**Cause.** Every stop calibrated the declared needs, and the calibrated need passed for the declared one.

**Fix.** Only a vehicle that is full or has stopped by itself calibrates them. One that fits only by the calibration is [`unknown`](fleet-unlisted-vehicle-breaks-on-track.md).

**Test.** `TestStopOfOneVehicleMakesNoOtherOnTrack`, and the case of this name. **Cost.** None measured.

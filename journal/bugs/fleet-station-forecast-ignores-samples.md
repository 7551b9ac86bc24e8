# Two vans at one station read `on_track` at half of the power that they needed

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** The firmware shared its profile, so each van got 22 of 40 kWh.

**Cause.** The forecast divided the station's limit equally, and used no connector's own power.

**Fix.** A van that draws under 90% of its part, and too little for its need, is `unknown`. It is `short` if it would not have its need alone either.

**Test.** `TestEachVehicleOfAStationIsJudgedByItsOwnPower`, and the case of this name. **Cost.** The order still assumes equal parts.

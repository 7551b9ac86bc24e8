# A van read `on_track` behind a vehicle of unknown need

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A bus with a priority and no departure took the whole circuit, and the van left with nothing.

**Cause.** The forecast gave the bus the mean of the declared needs, less what it had drawn.

**Fix.** A second forecast takes each guess at its worst: an unknown need fills the battery or has no end, no need is below its declaration, and nothing is delivered after 48 hours. A vehicle that is short only there is `unknown`.

**Test.** `TestVehicleBehindAnUnknownNeedIsUnknown`, and the case of this name. **Cost.** One more simulation in each plan that has such a guess.

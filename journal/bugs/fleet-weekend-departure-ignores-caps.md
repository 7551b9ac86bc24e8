# A departure beyond 48 hours ignored the caps

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A van read `on_track` under a permanent cap of 0 A.

**Cause.** After its horizon, the forecast assumed the full rate.

**Fix.** It assumes the mean that the last day's caps leave the van alone. If the need rests on that time, the van is [`unknown`](fleet-unlisted-vehicle-breaks-on-track.md).

**Test.** `TestCapsLastBeyondTheHorizon`, and the case of this name. **Cost.** None measured.

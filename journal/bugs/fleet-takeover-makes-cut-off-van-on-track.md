# After a takeover, a van at a cut-off charger read `on_track`

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** It stood at 0 A, and was planned on a free charger as if it had not come yet.

**Cause.** The new owner does not know the vehicle at that charger. It made the absent vehicles that may be there `unknown` only if they were `short`.

**Fix.** Those that are `on_track` are too.

**Test.** `TestAbsentVehicleMayBeAtAChargerThatHasNotAnswered`, and the case of this name. **Cost.** A van that has come before its `arrival` stays `on_track` until then.

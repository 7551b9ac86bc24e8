# A vehicle that came and left in a brief disconnect counted as paused

- **Found by** the independent check of the clients' record, run by a model. Case: `record3-departed-vehicle-counts-as-paused`.
- **How it showed:** An empty station took half of its neighbour's current for 12 s, and status then asked for its vehicle to be plugged in again.
- **Cause:** A start under 10 s old did not count as queued, and so ended a vacancy that was later.
- **Fix:** A start that precedes the vacancy by over a second no longer ends it.
- **Test:** `TestVehicleThatCameAndLeftInABriefDisconnectHasNoDemand`.
- **Cost:** None.

# `shortfalls` omitted a vehicle that must be plugged in again

- **Found by** the independent test of the operator's tools, run by a model. Case: `tools4-shortfalls-omit-stranded-vehicle`.
- **Cause:** Such a vehicle has no demand, so that its current goes to others.
- **Fix:** The gateway reports it separately, and it counts as paused. Of 70 s at 0 A, 50 s are counted instead of 16 s. The attempts to resume it still do not count.
- **Test:** `TestVehicleThatMustBePluggedInAgainCountsAsPaused`.
- **Cost:** None.

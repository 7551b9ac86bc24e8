# The time to a start in the year 2400 is negative

- **Found by:** the independent test of the controller, run by a model. A total with that start showed `held_amps` of 64 A instead of 8 A.
- **Cause:** `StoreTime.Sub` overflowed beyond 292 years.
- **Fix:** It saturates at 146 years.
- **Test:** `TestIntervalToADistantStartKeepsItsSign`.
- **Cost:** None.

# A charger in watts got a false warning that it lacks the power

- **Found by** an independent test with libocpp, run by a model, as [a lead](../leads.md).
- **Cause:** By default, libocpp's 2.0.1 samples at the start and end of a transaction have `Current.Import` without `Power.Active.Import`, and its periodic ones have both. Such a sample replaced the last usable one, and raised the warning.
- **Fix:** Under `unit: W`, a current without power is discarded unless it is periodic, or clock-aligned without a usable sample before it.
- **Test:** `TestOnlyAPeriodicSampleWithoutPowerShowsThatALimitInWattsIsUnchecked`. The cause is from libocpp's configuration; libocpp itself was not run again.
- **Cost:** A charger that really lacks the power gets the warning with its first periodic sample.

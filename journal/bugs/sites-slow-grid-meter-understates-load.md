# A slow grid meter understated a constant load

- **Case:** `sites-slow-grid-meter-understates-load`
- **Found by:** the independent test of sites and meters, run by a model.
- **How it showed:** 282 A on 250 A, after vehicles had arrived while two readings were on their way.
- **Cause:** The present draw was subtracted from an older reading.
- **Fix:** See [Readings and samples of different times](../slow-and-grid-meters.md#readings-and-samples-of-different-times).
- **Tests:** `TestGridMeterSchedules`
- **Cost:** A fall of the base load can take one or two windows longer.

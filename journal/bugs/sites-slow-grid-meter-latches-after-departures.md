# Departures before slow grid readings became an observed maximum

- **Case:** `sites-slow-grid-meter-latches-after-departures`
- **Found by:** the independent test of sites and meters, run by a model.
- **How it showed:** An observed maximum of 72 A beside a constant 40 A.
- **Cause:** The exposure was recorded only at readings.
- **Fix:** It is recorded in each scan. See [Readings and samples of different times](../slow-and-grid-meters.md#readings-and-samples-of-different-times).
- **Tests:** `TestGridMeterSchedules`
- **Cost:** None of its own.

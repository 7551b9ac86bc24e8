# A cut before a slow grid reading counted as base load

- **Case:** `sites-slow-grid-meter-stops-vehicles`
- **Found by:** the independent test of sites and meters, run by a model.
- **How it showed:** 140 A counted as 210 A, and all vehicles stopped for a period.
- **Cause:** The exposure was recorded only at readings.
- **Fix:** It is recorded in each scan. See [Readings and samples of different times](../slow-and-grid-meters.md#readings-and-samples-of-different-times).
- **Tests:** `TestGridMeterSchedules`, `TestCutBeforeTheFirstReadingsProvesNoLoadAboveTheMaximum`
- **Cost:** For 6 s after a takeover, a load above the maximum counts only where the rating cannot explain it.

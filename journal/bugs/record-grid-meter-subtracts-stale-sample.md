# A grid meter subtracted an outdated OCPP sample

- **Case:** `record-grid-meter-subtracts-stale-sample`
- **Found by:** the independent test of the recorded load, run by a model.
- **How it showed:** A constant 50 A counted as 26 A, and limits reached 165 A under an enforced 150 A.
- **Cause:** A sample counted for up to 16 minutes.
- **Fix:** A sample counts for one window. See [Readings and samples of different times](../slow-and-grid-meters.md#readings-and-samples-of-different-times).
- **Tests:** `TestGridMeterSchedules`
- **Cost:** A charger that samples less often than every 75 s counts as base load.

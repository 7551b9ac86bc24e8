# A high voltage became an observed maximum

- **Case:** `sites-grid-meter-in-watts-latches-false-maximum`
- **Found by:** the independent test of sites and meters, run by a model.
- **How it showed:** At 241.5 V, 30 A became an observed maximum of 55 A.
- **Cause:** The chargers' watts were taken at the nominal voltage.
- **Fix:** A load above the maximum must hold at 110%. See [Readings and samples of different times](../slow-and-grid-meters.md#readings-and-samples-of-different-times).
- **Tests:** `TestGridMeterSchedules`
- **Cost:** In watts, a load above the maximum is seen only beyond 10% of the chargers' power.

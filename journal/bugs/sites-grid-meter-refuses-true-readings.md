# True grid readings were refused after OCPP vehicles had tapered

- **Case:** `sites-grid-meter-refuses-true-readings`
- **Found by:** the independent test of sites and meters, run by a model.
- **How it showed:** Each reading got 422 for a minute, and a van stopped.
- **Cause:** A sample of up to a minute ago passed for a lower bound of the present draw.
- **Fix:** An OCPP sample refutes a reading only together with a later one. See [Readings and samples of different times](../slow-and-grid-meters.md#readings-and-samples-of-different-times).
- **Tests:** `TestShortfallBesideSlowSamplesIsRefusedOnceALaterSampleConfirmsIt`
- **Cost:** A failed meter beside only OCPP vehicles is refused after 75 s, not at once.

# One low sample replaced the start of a session's register

- **Found by** an independent test of the gateways' fixes on real processes, run by a model (`gateway-low-sample-replaces-start`). It was a regression of [an earlier fix](ocpp-register-counts-any-value.md).
- **How it showed:** An OCPP 2.0.1 session had no register in its start, and a sample of 0 after a reconnect. Its 146 Wh became 63 Wh or 60 kWh.
- **Cause:** Any lower value replaced the first sample while the register had no energy, and after a handover it never has any.
- **Fix:** The first sample is replaced only by two successive lower readings above 0, or by one that a late `Transaction.Begin` confirms. It stays once a reading has reached it, or if it is from the handover.
- **Tests:** `TestSampledStartIsReplacedOnlyByTwoLowerReadingsThatFollowIt`, `TestLateStartConfirmsAReadingBelowTheFirstSample` and `TestLowSamplesAfterAReconnectKeepASampledStart`.
- **Cost:** If the first sample is too high and a reconnect precedes the second reading after it, the session counts only what exceeds that sample.

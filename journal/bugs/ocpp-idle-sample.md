# A sample of an idle connector hid an overdraw for two minutes

- **Found by** the independent test of connectors, run by a model. Case: `connect4-idle-sample-hides-overdraw`.
- **How it showed:** 52 A on 40 A for 110 s, despite a sample every 5 s.
- **Cause:** The sum [has the time of the oldest sample](ocpp-stale-sample.md), and the owner ignores a sum whose time it has seen.
- **Fix:** An older sample below 1 A does not date the sum.
- **Test:** `TestSampleOfAnIdleConnectorHidesNoLaterOneOfAnother`.
- **Cost:** None.

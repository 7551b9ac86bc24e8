# One connector's old sample hid the overdraw of another for two minutes

- **Found by** a review of the code, and reproduced on real processes, both by a model (`leads-vacant-connector-hides-overdraw`).
- **How it showed:** A station drew 32 A under a safety cap of 10 A and reported that every 2 s. The cap read `enforced` for 115 s.
- **Cause:** The sum over the connectors is dated by its oldest sample, and the owner counts only a sample from after the cut. A connector that sampled no more kept that date until `maxOutletLag`.
- **Fix:** A sample expires 1 s after later ones have shown an overdraw without it (`metering/overdraw.go`). The sum is then a lower bound with the later date. The second lets the owner read the complete sum first.
- **Not taken:** Leaving out only vacant and suspended connectors. One that reports `Charging` and samples rarely hides the same overdraw, and one that reports a suspension may still draw.
- **Test:** `TestOldSampleOfOneConnectorHidesNoOverdrawOfTheOthers`. On real processes the overdraw was noticed after 6 s.
- **Cost:** While one connector alone exceeds the limit, `measured_amps` alternates between that connector's current and the sum.

# A vehicle that was lowered for its low draw stayed there in an outage

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-outage-keeps-usage-limit`.
- **How it showed:** It had 6 A for 95 s on an empty circuit.
- **Cause:** Only a sample lifts that limit, and samples wait behind the failed billing message.
- **Fix:** The owner lifts it while the charger has a backlog, or has sent no usable sample for 150 s.
- **Tests:** `TestUsageLimitEndsWhenSamplesCannotArrive`.
- **Cost:** Unused current is not passed on during an outage, nor for longer than 150 s after a sample.

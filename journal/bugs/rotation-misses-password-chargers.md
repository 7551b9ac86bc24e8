# The check before the end of a CA rotation missed chargers with passwords

- **Found by** the independent test of recovery, run by a model. Cases: `recovery-rotation-misses-password-chargers`.
- **How it showed:** `ampgrant_gateway_previous_ca_connections` read 0. After `finish`, an OCPP charger could not reconnect, and stayed at 32 A under a safety cap of 10 A.
- **Cause:** Gateways counted by the CA of the client certificate, and a charger with a password has none.
- **Fix:** From `issue` until `finish` they count and log those chargers too, under the label `credential="password"`, unless `--ocpp-tls-cert` makes them independent of the rotation. The refusal of `finish` names them.
- **Tests:** `TestChargerWithAPasswordCountsAsNotUpdatedUntilTheRotationEnds`.
- **What remains:** No handshake shows which CAs a client trusts, short of one that fails. So this count does not fall as chargers are updated.
- **Cost:** A check that waits for 0 must select `credential="certificate"`.

# An OCPP charger stayed at a frozen gateway for minutes

- **Found by** earlier tests, run by a model, and listed as a known fault.
- **How it showed:** A cut waited 250 s.
- **Cause:** The frozen gateway's kernel keeps the connection open, so only a missing reply makes the charger leave.
- **Fix:** The gateway lowers `WebSocketPingInterval` to 10 s.
- **Tests:** `TestPingIntervalIsAtMostTenSeconds`.
- **What remains:** The cut still waits for the charger's timeout, and firmware need not act on a missing pong. The gain was not measured on a real client.
- **Cost:** A ping every 10 s.

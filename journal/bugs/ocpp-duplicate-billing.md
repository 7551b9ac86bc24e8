# The CSMS got a billing message twice after a reconnect

- **Found by** an earlier run with scripted chargers, by a model.
- **How it showed:** The gateway delivered its copy between two attempts of the charger. After a reconnect, the next attempt was relayed too.
- **Cause:** Only the old connection knew the CSMS's result.
- **Fix:** The handover has that result, and a new connection relays no billing message before its handover.
- **Tests:** `TestDeliveredCopyIsNotSentAgainAfterAReconnect`.
- **Attempts and what remains:** A message whose reply is lost with a connection, or whose handover is missing at another gateway, is still sent again. OCPP has no way to ask whether it arrived.
- **Cost:** A connection's first billing message waits for its first grant, for at most 2 s.

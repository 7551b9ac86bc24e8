# A faulty WebSocket handshake rejected an offline charger's billing messages

- **Found by** a review of the code, and reproduced on real processes, both by a model (`leads-faulty-upgrade-rejects-billing`).
- **How it showed:** For 5 s a proxy answered with status 101 and without `Connection: Upgrade`. All 10 waiting messages were rejected as "the CSMS does not speak ocpp1.6".
- **Cause:** `classifyDialError` took every error with status 101 for a refused version.
- **Fix:** Only a valid handshake without an offered subprotocol refuses the version. Any other leaves the messages pending, and status names it.
- **Tests:** `TestOnlyALastingFailureOfTheHandshakeIsARefusal`, `TestValidUpgradeWithoutAnOfferedSubprotocolRefusesTheVersion`.
- **Cost:** None.

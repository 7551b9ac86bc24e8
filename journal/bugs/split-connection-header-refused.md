# A legal upgrade with two `Connection` lines got status 400

- **Found by** the independent test of the gateways, run by a model (`gateway-split-connection-header-refused`).
- **Cause:** `ws.HTTPUpgrader` reads only the first line of `Connection`, and compares all of `Upgrade` with `websocket`. RFC 9110 makes both lists.
- **Fix:** `wsconn.Upgrade` looks for each token with `httpguts`, and passes only that token on.
- **Test:** `TestUpgradeFindsItsTokensInAnyLineOfAList`.
- **Cost:** None.

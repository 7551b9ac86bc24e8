# After an outage of the CSMS, an `Authorize` waited for its charger's backoff

- **Found by** the independent test of the gateways, run by a model. Case: `gateway-authorize-waits-for-redial-backoff`.
- **How it showed:** After an outage of 90 s, 11 to 18 of 20 drivers waited over 5 s, and 7 or 8 connections were closed.
- **Cause:** A waiting question skipped the gateway's pacer, but not the backoff of 15 to 45 s before it.
- **Fix:** It ends the backoff too, at most every 8 s.
- **Test:** `TestUrgentSignalEndsABackoffAtMostOnceInAnInterval`.
- **Cost:** A CSMS that is down gets up to three more dials for each `Authorize`.

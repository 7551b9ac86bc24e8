# A status from an outage was lost in a reconnect

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-outage-loses-latest-status`.
- **How it showed:** The CSMS kept `Available` for a connector that had reported `Faulted`.
- **Cause:** The handover had only boots and billing messages.
- **Fix:** It also has the latest undelivered status of each connector, unless the next connection has a newer one.
- **Tests:** `TestLatestAnsweredStatusReachesTheCSMSFromALaterConnection`.
- **Cost:** A write to the store for each status during an outage.

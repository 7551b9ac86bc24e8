# A status from an outage was lost in a reconnect

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-outage-loses-latest-status`, and `clients2-internal-error-discards-status` from the test of real clients.
- **How it showed:** The CSMS kept `Available` for a connector that had reported `Faulted`.
- **Cause:** The handover had only boots and billing messages. A status was also discarded at any error of the CSMS, as from one whose database is not ready.
- **Fix:** It also has the latest undelivered status of each connector, unless the next connection has a newer one. After an error it is repeated, like an answered boot, unless the CSMS calls it invalid or unsupported.
- **Tests:** `TestLatestAnsweredStatusReachesTheCSMSFromALaterConnection`, `TestAnsweredStatusOutlastsErrorsOfTheCSMSUnlessItIsInvalid`.
- **Cost:** A write to the store for each status during an outage.

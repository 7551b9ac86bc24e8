# A station that reports by NotifyEvent kept its share when empty

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-notify-event-keeps-share`.
- **How it showed:** Its neighbour stayed at 20 A instead of 32 A.
- **Cause:** The gateway read only `StatusNotification`, so the unused EVSE never counted as reported.
- **Fix:** A connector's `AvailabilityState` counts as its status.
- **Tests:** `TestAvailabilityStateCountsAsAStatus`.
- **Cost:** None.

# After an outage, the gateway started a transaction for an unauthorized vehicle

- **Found by** the independent test of the core, run by a model (`gateway-offline-departure-resumes-next-vehicle`).
- **How it showed:** A van left an offline 2.0.1 charger 15 s after the lease had ended, and another vehicle plugged in without a tag. After the reconnect it got a remote start and drew 32 A.
- **Cause:** `EVDisconnected` counts as an end by the limit within 5 s of a transaction's start. A queued event dated that start by its arrival, so the difference was negative, and always within 5 s.
- **Fix:** The end is compared with the time in the start's own message, and a difference in either direction counts.
- **Test:** `TestDepartureLongAfterTheEndOfALeaseSeparatesTwoStays`.
- **Cost:** None.

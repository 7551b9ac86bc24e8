# Sessions were moved by an hour after a charger's clock had been corrected offline

- **Found by** an independent test of the gateways' fixes on real processes, run by a model (`gateway-inherited-zone-misdates-session`). It was a regression of [an earlier fix](ocpp-register-counts-any-value.md).
- **How it showed:** A charger an hour ahead changed to UTC while it was offline. Its queued session started 3,601 s early, before the previous one.
- **Cause:** The zone from the handover applied to every queued message.
- **Fix:** A start drops that zone if only UTC puts it between the handover's latest transaction and its own arrival.
- **Not taken:** Checking every message, because a triggered status may have the time of an old change. Inheriting no zone, because each queued session of a charger in local time would be misdated again, instead of those around one change.
- **Tests:** `TestSessionsThatAreQueuedAfterTheClockIsSetToUTCKeepTheirDates`, for both signs of the offset, before and after the handover.
- **Cost:** None.
- **What remains:** If both readings of a queued start are possible, nothing in the queue shows when the clock was set, and the old zone applies.

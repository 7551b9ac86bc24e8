# The shortfalls count a vehicle that has left its cut-off OCPP charger

Case: `shortfalls-count-vehicle-that-left-offline`, which is open. Found by the independent test of the fixes, run by a model.

**How it shows.** A vehicle leaves while its charger is cut off, before the lease ends. It gets 44 `paused_seconds`, from the end of the lease until the reconnect.

**Cause.** `GetSupply` has only the last known demand. The queued stop corrects the session, but not the shortfalls.

**Fix to try.** Keep the seconds of an outage apart until the charger has sent its queue, and count only those before the session's end. It was not attempted.

**Not taken.** Counting nothing while a charger is cut off, which would hide the vehicles that stay and are paused.

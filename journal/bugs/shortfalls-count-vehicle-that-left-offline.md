# The shortfalls counted a vehicle that had left its cut-off OCPP charger

Case: `shortfalls-count-vehicle-that-left-offline`. Found by the independent test of the fixes, run by a model.

**How it showed.** A vehicle left while its charger was cut off, before the lease ended. It got 44 `paused_seconds`, from the end of the lease until the reconnect.

**Cause.** `GetSupply` has only the last known demand. The queued stop corrected the session, but not the shortfalls.

**Fix.** The owner remembers each charger's latest paused and limited interval. When it learns of a session's end, it subtracts their parts from that end until the next session's start. The store replaces an epoch's totals, so they can fall.

**Not taken.** Counting nothing while a charger is cut off, which would hide the vehicles that stay and are paused. Counting only during sessions, which would hide a vehicle that gets no current to start one.

**Test.** `TestOutageCountsOnlyWhileASessionRan`.

**Cost.** A few more bytes for each charger with a shortfall. The figures are too high until the reconnect. They stay so if a takeover or the night's end comes first, and for the time between several sessions that all ended in one outage.

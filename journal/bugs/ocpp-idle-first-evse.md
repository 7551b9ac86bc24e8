# After a reconnect, an idle first EVSE stopped the vehicle at the second

- **Found by** the independent test of connectors, run by a model. Case: `connect4-idle-first-evse-stops-second`.
- **Cause:** `ocpp.connectors` was taken for the number of outlets, although `limit_mode: station` allows more.
- **Fix:** The gateway asks every outlet that it knows of. The demand stays unknown while an outlet with a transaction has not reported.
- **Test:** `TestIdleFirstEVSEStopsNoVehicleAtAnUndeclaredSecond`.
- **Cost:** None.

# A takeover with new connections stopped all OCPP vehicles that were settling

- **Cases:** `tools5-restart-while-settling-stops-depot`
- **Found by:** the fifth independent test of the tools, run by a model.
- **How it showed:** Within `settle_seconds` of a lower cap, an upgrade or the loss of a controller with a gateway stopped 4 of 4 vehicles for their minimum pause.
- **Cause:** The stored ceilings left no headroom, a new connection has no known limit (O5), and a pending cap waits for no settled sample.
- **Fix:** Under a pending cap, a reading that equals the stored target proves the charger's minimum. The target must be below `max_amps`, the connection at most 10 s old, and the record not from a restore.
- **Test:** `TestTakeoverWithNewConnectionsStopsNoVehicleThatShowsItsStoredTarget`
- **Cost:** The vehicle stays at its minimum until there is headroom. A model that shows its former limit at 0 A would get its minimum back, if the write of that stop was lost with the owner.
- **Still open:** A charger is still stopped if its limit is in watts, or its reading has no limit or another one.

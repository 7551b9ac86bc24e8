# A takeover with new connections stopped all OCPP vehicles that were settling

- **Cases:** `tools5-restart-while-settling-stops-depot`, `tools5-restart-at-scheduled-start-stops-vehicle`, `tools5-restart-under-steady-total-stops-vehicles`
- **Found by:** the fifth independent test of the tools, run by a model.
- **How it showed:** Within `settle_seconds` of a lower cap, an upgrade or the loss of a controller with a gateway stopped 4 of 4 vehicles for their minimum pause. A restart across the start of a secured cap stopped 1 of 4, which was a regression.
- **Cause:** The stored ceilings left no headroom, a new connection has no known limit (O5), and a pending cap waits for no settled sample. Without a pending cap, `breakHeadroomDeadlock` stopped a vehicle after 8 s.
- **Fix:** Instead of either stop, a reading that equals the stored target or its passed step proves the charger's minimum. The target must be below `max_amps`, the reading recent, and the record not from a restore.
- **Second cause:** With that alone, the first case still failed in 12 of 15 runs. Under a pending cap, neighbours that had not reconnected within 0.6 s counted as silent at their ceilings. Outside the safety tier, an OCPP charger now has 3 s for its first `Status`.
- **Tests:** `TestTakeoverUnderAPendingCapWaitsForAReconnectOnlyOutsideTheSafetyTier`, `TestTakeoverWithNewConnectionsStopsNoVehicleThatShowsItsStoredTarget`, `TestTakeoverAcrossAScheduledStartStopsNoVehicleThatShowsItsStep`
- **Cost:** The vehicle stays at its minimum until there is headroom. Beside a dead OCPP charger, the cuts that cover for it come up to 2.4 s later after a takeover. A model that shows its former limit at 0 A would get its minimum back, if the write of that stop was lost with the owner.
- **Still open:** A charger is still stopped if its limit is in watts, or its reading has no limit or another one, or a neighbour takes over 3 s to reconnect.

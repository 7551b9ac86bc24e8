# An OCPP 2.0.1 charger without a vehicle held current for minutes

- **Found by:** a sweep of the simulation, run by a model (`950002500@TestOfflineOCPPSchedules`).
- **How it showed:** A vehicle left a charger at 0 A just after a reconnect. The gateway sent remote starts, and a neighbour stayed paused meanwhile.
- **Cause:** The connection had seen no `Occupied`, so `Available` could be of another connector. Without a CSMS, `EVDisconnected` within 5 s of a start at 0 A then passed for an end by the limit.
- **Fix:** That end is a departure if its `chargingState` is `Idle` too.
- **Test:** `TestDepartureAtZeroWithoutACSMSAwaitsNoResume`. It was not run on real processes.

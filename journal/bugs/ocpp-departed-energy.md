# After a reconnect, a station kept the energy of a vehicle that had left

- **Found by** the independent test of connectors, run by a model. Case: `connect4-departed-vehicle-keeps-energy`.
- **How it showed:** A vehicle with 129 Wh counted as 80 kWh, and was paused first.
- **Cause:** Only the owner's sum for the station outlasted the connection.
- **Fix:** The handover has the register at the start of each transaction. It replaces that sum once every vehicle has had a sample.
- **Test:** `TestVehicleThatLeavesAfterAReconnectTakesItsEnergyWithIt`.
- **What remains:** The sum still applies to a transaction [whose start is unknown](ocpp-open.md).
- **Cost:** A new field in the handover.

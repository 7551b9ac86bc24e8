# On 2.0.1, a vehicle without a transaction had the wrong demand

- **Found by** the independent test of connectors, run by a model. Cases: `connect5-reconnect-revives-finished-vehicle`, `connect5-remote-start-gets-no-current`.
- **How it showed:** After a reconnect, a finished vehicle kept its neighbour at 0 A. With `TxStartPoint=EnergyTransfer`, one that the CSMS had started again got no current.
- **Cause:** `Occupied` does not tell the two apart. It always gave a demand on a new connection, and nothing did so after an end.
- **Fix:** Such a vehicle is offered current for 30 s, after an accepted authorization or remote start, and after a reconnect at which the charger denies any transaction.
- **Rejected:** No demand at all after the reconnect. A vehicle that arrived meanwhile may need current to start its transaction.
- **Tests:** `TestFinishedVehicleGivesUpItsCurrentAfterAReconnect`, `TestAuthorizationOffersCurrentToAFinishedVehicle`.
- **Cost:** A neighbour can pause for the offer. With that start point, a vehicle that arrived during the disconnect gets no current if it is authorized locally after the offer.
- **What remains:** The demand stays after a reboot, without `TriggerMessage`, or if another EVSE had a transaction at the reconnect (`TestFinishedVehicleGivesUpItsCurrentWithoutTriggerMessage`).
- **Found by the independent test of the fix,** run by a model: a vehicle that had paused by itself passed for finished after a reconnect (`fixes17-offer-strands-paused-vehicle`). Only an outlet without a demand is now handed over as finished; see `TestVehicleThatHasPausedByItselfKeepsItsDemandAfterAReconnect`.

# A disconnect stopped the neighbours of a settling charger before a scheduled cap

- **Cases:** `fixes3-reconnect-while-settling-stops-neighbours`
- **Found by:** the third independent test of the fixes, run by a model.
- **How it showed:** Three OCPP chargers had accepted 8 A for a cap of 24 A, and were still settling from 20 A at its start. One reconnected, and the others went to 0 A for their minimum pause.
- **Cause:** The targets for a start took a silent charger's whole exposure as a fixed load, including the current from which its vehicle was settling. That left 4 A, and the imminent steps were taken at once. Native chargers had the same fault.
- **Fix:** Those targets count only the limits that the charger may still have in force, as the present targets already did. Headroom and `secured` still go by the exposure.
- **Test:** `TestDisconnectWhileVehiclesSettleStopsNoNeighborBeforeAScheduledCap`
- **Cost:** A cap that is saved within `settle_seconds` of its start is enforced as late as if the charger had stayed connected.

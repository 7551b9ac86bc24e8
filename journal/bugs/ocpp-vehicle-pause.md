# A vehicle that paused by itself never got current again

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-vehicle-pause-never-resumes`.
- **How it showed:** It stayed at 0 A on an empty circuit.
- **Cause:** With `TxStopPoint=EnergyTransfer` the pause ends the transaction, which ended the demand. At 0 A no new one starts.
- **Fix:** After an end by the vehicle, an occupied connector keeps the minimum.
- **Tests:** `TestVehicleThatEndsItsTransactionByAPauseKeepsAnOffer`.
- **Cost:** A full vehicle holds that minimum until it leaves, as at other models.

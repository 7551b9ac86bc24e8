# A restore stopped the vehicle of nearly every trusted OCPP charger

- **Case:** `restore-stops-every-ocpp-vehicle`
- **Found by:** the independent test of the operator's tools, run by a model.
- **How it showed:** A second after a restore from a backup, all four vehicles of a depot with 272 A to spare stopped. Their chargers ended the transactions, and had no `resume_id_tag`, so they stayed stopped.
- **Cause:** The restore withdraws each setup. The new one clears the lease's level above the guard of 0 A, unless the gateway remembers that it has done so before.
  Only the gateway that had run the first setup did, and the simulation's chargers mostly keep that one.
- **Fix:** A grant has `is_trusted` while the store has the charger's setup. A connection that has had such a grant skips that clear, as the connection of the setup always did.
  Another purpose, or any loss of trust other than by a restore, ends that. The rest of the setup is unchanged.
- **Not chosen:** The backup's own record of the setup may predate a replaced device or another `limit_mode`, so it proves nothing.
  Delaying the clear until the charger is idle would count it at its hardware maximum for hours, and no cap below that would be `enforced`.
- **Still open:** A charger that reconnects between the loss of the store and its new setup, as when its gateway restarts, stops as before.
- **Tests:** That case, and `TestSetupAfterARestoreStopsNoVehicleThatWasTrustedOnItsConnection`.
- **Cost:** Two bytes in each OCPP grant. With a controller or a gateway of v0.5.0, the vehicle stops as before.

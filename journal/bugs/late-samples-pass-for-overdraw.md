# Late samples of a settling vehicle passed for an overdraw

- **Cases:** seed 14200043054 of the simulation
- **Found by:** new schedules of the deterministic simulation, run by a model.
- **How it showed:** A compliant charger counted at its maximum until an admin's reset. Its reports had been held for a minute after a takeover, and its lease had ended meanwhile.
- **Cause:** A sample was compared with the exposure and with the limit in its own `Status`. The ledger had long released the lease, and that limit was the fallback, which the vehicle had 10 s to follow.
- **Fix:** A sample is also compared with the limits that the charger reported within the settle time before it, by its own clock. A reported limit above the grant is still an overdraw by itself.
- **Tests:** `TestLateSamplesOfASettlingVehicleAreNoOverdraw`
- **Remainder:** If the first `Status` that an owner gets is that late and follows the end of the lease, it has no earlier limit to go by.

# A charged and parked van read `short` after an edit or a takeover

**Case.** `fleet-charged-van-reads-overdue`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** It had 0 kWh so far, and was called overdue.

**Cause and fix.** The memory was keyed by the departure's time, and a new owner searched only a named charger. It now survives a delay of 2 hours, and all ended sessions are matched by vehicle.

**Test.** `TestStateOfAChargedAndParkedVehicle`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

# After a restore, a failed write could delete the last profile of a model with two stack levels

- **Found by** the simulation, run by a model, and listed as a known fault.
- **How it showed:** A failed write had deleted the guard, and a restore lost that fact. The gateway wrote the lease first. When that failed too, the charger allowed 32 A.
- **Cause:** A limit of 0 A does not show which of the two profiles is left, and such a model has no level for the temporary guard.
- **Fix, for OCPP 2.0.1:** The gateway asks with `GetChargingProfiles`. The guard goes first if the station denies it and reports the lease. The gateway answers the resulting report itself, since no CSMS has asked for it.
- **Test:** `TestRestoreLeavesAProfileAtAModelWithTwoStackLevelsThatReportsItsProfiles`. It was not run on real processes.
- **Cost:** One or two round trips before the first limit after a restore, only at such models.
- **What remains:** OCPP 1.6, for which [no fix is possible](ocpp-billing-and-guard-limits.md).

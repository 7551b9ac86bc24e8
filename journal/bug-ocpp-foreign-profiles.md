# The setup left foreign profiles that override the limit

- **Found by** the independent tests of OCPP and of connectors, each run by a model. Cases: `ocpp-foreign-default-profile-overrides`, `edges-foreign-profile-at-lease-level`.
- **How it showed:** 64 A and 52 A flowed on 40 A fuses.
- **Cause:** The fallback to a single profile cleared only one level of the maximum purpose. The full setup assumed that a profile replaces any other at its level.
- **Fix:** A single profile is followed by the clears of its own purpose. The full setup clears level 0 before the guard. It clears level 1 and rewrites the lease if the limit is 0 A anyway, or if a reading over the lease's length shows a higher limit.
- **Tests:** `TestSingleProfileIsNotOverriddenByAForeignOne`, `TestSetupClearsTheLevelOfTheLeaseUnlessThatStopsAVehicleNeedlessly`.
- **Attempts and what remains:** Always clearing level 1 would interrupt every running vehicle. So a model that keeps two profiles there and has no usable reading is covered only if it is set up at 0 A.
- **Cost:** Up to four more calls in a setup. A vehicle at a model with wrong readings is at 0 A for a round trip, once for each run of a gateway.

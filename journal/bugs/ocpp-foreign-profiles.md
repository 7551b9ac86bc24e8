# The setup left foreign profiles that override the limit

- **Found by** the independent tests of OCPP and of connectors, each run by a model. Cases: `ocpp-foreign-default-profile-overrides`, `edges-foreign-profile-at-lease-level`, `clients2-low-foreign-profile-survives-setup`.
- **How it showed:** 64 A and 52 A flowed on 40 A fuses.
- **Cause:** The fallback to a single profile cleared only one level of the maximum purpose. The full setup assumed that a profile replaces any other at its level.
- **Fix:** A single profile is followed by the clears of its own purpose. The full setup clears level 0 [if it earns trust](ocpp-guard-level-clear.md), writes a copy of the lease there, clears level 1, and writes the lease and then the guard.
- **Tests:** `TestSingleProfileIsNotOverriddenByAForeignOne`, `TestSetupClearsTheLevelOfTheLeaseWhateverAReadingShows`, `TestCutDuringASetupIsNotUndoneByTheCopyOfTheLease`.
- **Attempts:** A clear of level 1 above the guard stops a running vehicle, so the first fix made it only if a reading showed a higher limit. That missed models without a usable reading, and a foreign profile that is low now and rises later. No reading can exclude one.
  Where a cap may rely on the guard, as after a restore, the copy is not safe: two failed writes would leave no profile. There the vehicle stops for a round trip.
- **Cost:** Two more writes in a setup. A charger without trust, whose setup is repeated on each connection, has them once for each run of a gateway.

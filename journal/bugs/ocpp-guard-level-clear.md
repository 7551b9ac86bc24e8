# The clear of level 0 left a charger without trust unlimited on each connection

- **Found by** the independent test of the fixes, run by a model. Case: `fixes3-guard-level-clear-lifts-limit`. The fix for [foreign profiles](ocpp-foreign-profiles.md) had caused it.
- **How it showed:** Two chargers reconnected during a transaction and lost their links in the setup. 64 A then flowed on a 40 A fuse.
- **Cause:** Some firmware takes `stackLevel: 0` for a missing field, and so clears the lease too. The setup wrote the lease again afterwards, but a charger without trust has a setup on each connection.
- **Fix:** Only a setup that earns trust clears level 0. No cap relies on the guard of any other charger, so a foreign profile beside it does no harm.
  A clear while the charger is idle was considered, but a link that fails then would leave the next vehicle unlimited.
- **Test:** `TestChargerWithoutTrustKeepsItsLimitAtAModelThatIgnoresLevelZeroInAClear`.
- **What remains:** Such firmware is unlimited for a round trip in the setup that earns its trust, and counts at its maximum meanwhile.
- **Cost:** A model without trust that keeps two profiles at one level can follow a foreign one at level 0 for the round trip in which level 1 is cleared, once for each run of a gateway.

# A foreign default profile survived if its limit equalled the first grant

- **Found by** the independent test of the fixes, run by a model. Cases: `fixes3-equal-foreign-default-survives`, `fixes5-vacancy-clear-lifts-limit`.
- **How it showed:** A charger that accepts only a `TxDefaultProfile` kept an earlier CSMS's 32 A for its connector, and 52 A flowed under a later cap of 40 A.
- **Cause:** The setup [skips an occupied connector](ocpp-setup-lifts-limit.md) that shows the granted limit, and never checked it again. Both limits were the hardware maximum.
- **Fix:** A skipped connector is read again once it has a transaction under another limit, and cleared if it does not show that one.
- **Failed attempt:** The first fix also cleared a connector once it was vacant. At a model that copies the profile to its connectors, that removed the only one, and after a link failure the next vehicles drew 64 A on 40 A.
  The setup had the same gap at a vacant connector, which it now reads first too.
- **Tests:** `TestForeignDefaultThatEqualsTheFirstGrantIsCleared`, `TestVacantConnectorKeepsTheCopyOfTheOnlyProfile`.
- **What remains:** Such a model still has that clear in a setup if its schedule does not show the profile.
- **Cost:** Up to two readings for each connector. A foreign profile that has survived applies for the first two round trips of a transaction.
- **Found by the independent test of the core,** run by a model: 32 and 33 A at two connectors passed for two limits (`core3-rounded-limit-keeps-foreign-default`), and a vacant connector was not read after a cut (`core3-vacant-foreign-default-survives`).
  The recheck now follows the limit in the charger's unit, also through a step or the end of the lease. A vacant connector that keeps its limit is cleared, unless the station shows a multiple of it, since it may then be the maximum. That costs up to two more readings for each change of the limit while the question is open.
  See `TestTwoGrantsWithTheSameConnectorLimitRuleOutNoForeignDefault`, `TestVacantConnectorThatKeepsItsLimitIsClearedUnlessThatMayBeItsMaximum` and `TestTransactionWithAnEqualForeignDefaultDropsToItsFallback`.

# A lower offline limit waited for a restore's confirmation

- **Found by** a model's [review of the narrowed promises](../narrowed-promises.md). The manual had it as a limit.
- **How it showed:** In an unconfirmed restore, an edit lowered an offline limit from 64 A to 20 A. The fallbacks stayed at 64 A, which the depot would have drawn through an outage.
- **Cause:** No fallback may rise before the confirmation (S15), so the owner skipped the whole division.
- **Fix:** It now lowers the fallbacks that it knows until they fit.
- **A gap in that fix,** found by the independent test of the fixes, run by a model (`restore-without-witness-ignores-lower-offline-limit`): Where a restore renews no lease, the owner withheld the grant with the lower fallback.
  A native charger now gets it, with a limit of at most its old fallback. Firmware that lists no steps could be sent only 0 A, and an OCPP charger's fallback is only assumed there, so both keep theirs.
- **Still open:** A charger that has not answered since the restore is left out. Its fallback is assumed to be its `max_amps`, so counting it would lower its neighbours' after every such restore,
  although the limit has not changed, and they could not rise again. An owner cannot tell whether the limit is lower than the one under which that charger got its fallback.
- **Tests:** `TestLowerOfflineLimitHoldsBeforeARestoreIsConfirmed`, `TestFallbackThatARestoreHasAssumedLowersNoOther`, `TestLowerOfflineLimitHoldsInARestoreWithoutAWitness` and that case.
- **Cost:** A high reading in an unconfirmed restore can now lower fallbacks until the confirmation.

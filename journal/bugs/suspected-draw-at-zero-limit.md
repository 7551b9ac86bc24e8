# A cap of 0 A read `enforced` beside a sample of 50 A

- **Case:** `suspected-draw-at-zero-limit`. It is a further case of [an unproven draw](unproven-draw-reads-enforced.md).
- **How it showed:** The latest sample of a connected native charger was above its `max_amps`, and a cap of 0 A still read `enforced`.
- **Cause:** The lack of a proven overdraw counted as compliance.
- **Fix:** The ledger keeps a possible load beside the confirmed one, and status goes by the possible one. A suspected draw ends only with a lower sample or a reset (`7f982dd1`).
- **Tests:** That case, and `TestSampleWithdrawsACapOfZeroAmps`.

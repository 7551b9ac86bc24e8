# A change of the store's leader recorded an excess of a cap that held

- **Case:** `record6-leader-change-invents-excess`
- **Found by:** the sixth independent test of recorded load, run by a model.
- **How it showed:** The leader was killed 0.5 s after a cap had read `enforced`. The history then had an excess of 132 A for 40 ms. For a scheduled cap it lasted up to 1 s. cd1c64c does the same.
- **Cause:** The first update of a session repeats all active rules. The owner took each for one that had just started, and compared it with the peaks of the last second, from before the cut.
- **Fix:** A rule that such an update repeats with the version that is already active is not checked as a start. That holds for the depot's own rules and for wide ones. The check of all rules after the gap still measures it.
- **Rejected:** Skipping every old version during a gap. That would miss the excess of a rule that started just before the gap.
- **Test:** `TestNewSessionRecordsNoExcessOfACapThatAlreadyHeld`. Its first version passed without the fix, because the gap hid the excess: that ends after the gap only if the first confirmation was requested before the owner's step.
- **Cost:** One lookup for each rule of such an update.

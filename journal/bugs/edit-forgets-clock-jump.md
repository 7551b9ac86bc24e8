# An edit made an owner forget a jump of the store's clock

- **Found by:** the deterministic simulation, run by a model (seed 34000140288 of `TestOCPPSchedules`). It was not run on real processes.
- **How it showed:** A scheduled cap of 4 A read `enforced` while a cut-off charger could draw 16 A. The clock had jumped past its step, and its trust was edited 30 ms later.
- **Cause:** A charger whose record an edit changes starts again from the stored one. The edit had overtaken the write of the step's delay, so that step counted as taken.
- **Fix:** Such a charger keeps the higher of the stored delay and the one that the owner knew.
- **Tests:** The seed, and `TestEditKeepsTheUnstoredDelayOfAStep`.
- **Cost:** None.

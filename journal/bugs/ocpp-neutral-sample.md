# An overdraw that was reported on the neutral conductor was ignored

- **Found by** an earlier independent test, run by a model. Cases: `earlier-reported-overdraw-is-ignored`.
- **How it showed:** A single-phase charger reported 32 A with phase `N` under 20 A, and 52 A stayed on 40 A. The case's five other formats were read correctly.
- **Cause:** Samples of `N` were discarded.
- **Fix:** For a single-phase charger without another current, it is the current.
- **Tests:** `TestNeutralCurrentIsThatOfASinglePhaseCharger`.
- **Cost:** None.

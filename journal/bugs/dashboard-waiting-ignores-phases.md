# "Waiting will help" ignored phases

- **Case:** The review of the earlier notes, run by a model. It had no script.
- **Symptom:** Two cut-off chargers on L1 and L2 had fallbacks of 20 A and 0 A under a cap of 10 A. The dashboard said that waiting would help.
- **Cause:** It summed the current that the leases release over all phases, and compared that with the excess of one phase.
- **Fix:** The page promises an end only if each cut-off charger releases its own excess, or the whole depot's. Otherwise it says that waiting may not help.
- **Test:** `TestDashboardPromisesNoEndOfAnExcessOnOnePhase`.
- **Cost:** A status has no phases, so the page also says "may not" in some cases in which waiting does help.

# Raising a total raised no budget above `uncontrolled` chargers

- **Case:** `raised-total-strands-uncontrolled-vehicles`
- **Found by:** the independent test of totals, run by a model.
- **How it showed:** Two depots had four chargers of 32 A with the default trust. After their total went from 10 A to 100 A, both budgets stayed at 5 A, and all eight vehicles at 0 A.
- **Cause:** While a total is exceeded, a budget rose only into what the other depots' holdings left. Those were hardware maximums, which never fall.
- **Fix:** From version 6, a budget may also rise to its share as far as the depot's own `uncontrolled` chargers count. They count at their maximums whatever they are sent, and fill such a budget, so the depot holds no more than before.
  The same total had always got these budgets when it was saved under a new id.
- **Not covered:** A charger that has lost its trust, or lacks its setup, may regain it at any time, so its maximum does not count for this.
- **Still open:** Such budgets follow the maximums and not the vehicles. The owner reports those chargers as a fixed load, so a fix needs another stage of the division. It was not tried.
- **Tests:** That case, and `TestExceededTotalRaisesABudgetOnlyWithinTheLoadOfUncontrolledChargers`. 2,500 simulated schedules with OCPP chargers under totals had no violation.
- **Cost:** None known.

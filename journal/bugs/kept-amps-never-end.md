# A budget kept the wrong vehicle at its minimum without end

- **Found by:** a sweep of the simulation, run by a model (`950011789@TestOfflineSchedules`).
- **How it showed:** Under a budget of 11 A, a vehicle stayed at 6 A although its neighbour was to get all 11 A.
- **Cause:** The worst-case base loads exceeded the total, so the budget could never rise to its share of 12 A. `kept_amps` told the owner to keep its running vehicles at their minimums until it had.
- **Fix:** A division sets no `kept_amps` beside confirmed fixed currents that exceed the total. That field exists only from version 6.
- **Cost:** Under such a total, a budget stops its vehicles without waiting for the next division.
- **Test:** `TestBudgetBesideExcessiveBaseLoadsKeepsNoVehicles`. It was not run on real processes.

# The dry run of a new total rounded differently from the write

- **Case:** `tools4-dry-run-of-new-total-rounds-differently`, found by the fourth independent test of the tools, run by a model.
- **How it showed:** For 4 of 8 totals, some chargers got 1 A more or less than previewed. Now none does.
- **Cause:** Earlier budgets broke the ties for a division's remainder. A write divides first by estimates, and a dry run only by the owners' demands.
- **Fix:** Above the minimums, the depots' ids break those ties, except in an unconfirmed restore.
- **Test:** `TestRemainderAboveTheMinimumsDoesNotDependOnEarlierBudgets`.
- **Cost:** With 400 depots of equal rank and five changed demands, a division changes 39 shares instead of 34. Seed 3546005187 no longer reaches [its fault](total-multiplies-draining-charger.md), which is not fixed.
- **Limit:** Earlier budgets still break ties for a minimum, or each change of demand would move a pause. A dry run may therefore name a vehicle of another depot, as runs with [mixed minimums](total-wastes-mixed-minimums.md) have shown.

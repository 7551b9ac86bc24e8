# A total's first division trusted any reported minimum

- **Found by:** two independent tests, run by models, from reading the code. It has no script.
- **How it would show:** A charger with a target and a minimum of 1,000,000 A got its depot 6 A instead of 16 A in the first division. Larger minimums overflow the sum.
- **Cause:** `estimateDemand` added the stored minimums unchecked.
- **Fix:** A minimum counts up to the charger's target.
- **Test:** `TestFirstDivisionCountsNoMinimumAboveAChargersTarget`. On real processes, two chargers that reported 2,000,000,000 A and a limit above their grants were granted 0 A, and the division was right without the fix too.
- **Cost:** None.

# A scheduled total over acknowledged chargers lost secured

- **Found by:** an independent review of the recorded load, run by a model.
- **How it showed:** The total lost `secured` at its next division, without a fault.
- **Cause:** An owner judged by its present budget whether the total may need the step of an untrusted clock, and a division can lower that budget.
- **Fix:** A budget counts as 0 A for that question, so the total names each such charger from the start, and never reads `secured`. No limit changes.
- **Rejected:** A lower bound of the budget in the store. It would withhold current from other depots for up to a day, only to keep an answer.
- **Test:** `TestScheduledTotalOverAnAcknowledgedChargerIsNotSecuredByABudgetThatMayFall`, in which a new depot causes the division.
- **Missed at first:** The owner named those chargers only while its budget was secured. Just after a division it is not, but the total's sum can still fit, so the next recorded load had 87 answers with `secured`.
  The owner now names them for every scheduled budget; see `TestScheduledTotalNamesAnAcknowledgedChargerWhileItsBudgetFalls`.
- **Cost:** `--wait` exits with 5 for every scheduled total over such a charger, even one that can never bind.

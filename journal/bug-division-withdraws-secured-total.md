# A scheduled total over acknowledged chargers loses secured (open)

- **Found by:** an independent review of the recorded load, run by a model.
- **How it showed:** The total lost `secured` at its next division, without a fault.
- **Cause:** An owner judges by its present budget whether the total may need the step of an untrusted clock, and a division can lower that budget.
- **Fix:** None was tried, for lack of time.
- **Expected failure:** `TestScheduledTotalOverAnAcknowledgedChargerStaysSecuredAtItsNextDivision`, in which a new depot causes the division.

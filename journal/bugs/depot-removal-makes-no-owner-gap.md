# A depot's removal gave its total a `no_owner` gap

- **Case:** `fixes9-depot-removal-makes-no-owner-gap`, found by the ninth independent test of the fixes, run by a model.
- **How it showed:** Without any fault, the total's other depots had a `no_owner` gap of 7 ms to 1.5 s.
- **Cause:** The time from a drained depot's last report to its deletion always got that cause.
- **Fix:** It is `unreported` if that report's owner still had the depot.
- **Test:** `TestLastGapOfADrainedDepotIsUnreportedIfItHadAnOwner`.
- **Cost:** None. The gap itself stays, because no report covers that time.

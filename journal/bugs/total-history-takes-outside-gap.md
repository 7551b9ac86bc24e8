# A total's history took the gaps of depots outside its scope

- **Case:** `record4-total-history-takes-outside-gap`, found by the fourth independent test under recorded load, run by a model.
- **How it showed:** A depot had a takeover, and later joined a total. Time that had read `enforced` in the other depots became a gap.
- **Cause:** A query kept one set of depots for all of a total's periods.
- **Fix:** A gap counts only while its depot's labels match the scope that the total had then.
- **Test:** `TestGapOfADepotOutsideATotalIsNoGapOfThatTotal`.
- **Cost:** None.

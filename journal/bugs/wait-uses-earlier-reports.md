# `?wait=enforced` answers 200 for a cap that is blocked

- **Case:** `record-wait-returns-enforced-while-blocked`, found by the independent test with a recorded load, run by a model.
- **Symptom:** One depot stopped fitting the cap while the wait was for another. The wait ended with `enforced` beside an excess of 22 A.
- **Cause:** A depot that had once reported `enforced` was never asked again.
- **Fix:** The wait still polls only the pending depots, but reaches `enforced` only by one round of reports from all. The poll at the timeout asks all too.
- **Test:** `TestWaitNeedsEveryDepotToFitTheCapAtOnce`.
- **Cost:** One more round of calls at the end of a wait for several depots.

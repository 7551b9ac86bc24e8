# After an outage, the first controller to return got all depots

- **Found:** by a model's run with 600,000 chargers on 16 machines.
- **Symptom:** After the stores had been cut off for 40 s, three of four controllers timed out, and routine writes failed for another 25 to 30 s. A restart of all controllers did the same.
- **Cause:** The others had 50 ms from the first one's return, while reconnecting took up to a second.
- **Fix:** A grace period, in which only depots with a waiting cut move, and a connection attempt every 100 ms. [An outage must end with its cause](../outage-recovery.md) has the options.
- **Test:** `TestOnlyDepotsWithAWaitingCutLeaveAnAwaitedController`, the tests in `liveness_test.go`, `load-store-outage-moves-all-depots` and `load-controller-restart-moves-all-depots`.
- **Cost:** If a controller does not return from an outage of all, routine changes in its depots wait up to 3 s longer. `ACTION_HAND_OVER` has two new fields, which are used from version 6 on.

# A session whose stop the store had missed was never resumed

- **Found by** earlier tests, run by a model, and listed as a known fault.
- **How it showed:** A vehicle stayed at 0 A without end, after its owner could not write and its charger reconnected.
- **Cause:** Only the handover showed that the gateway had stopped it.
- **Fix:** The gateway also remembers a stop for five minutes. Without a CSMS, a remote stop before a connection counts as a gateway's.
- **Tests:** `TestStopThatNeverReachedTheStoreIsResumed`.
- **What remains:** With a CSMS, a charger that moves to another gateway is still not resumed.
- **Cost:** None.

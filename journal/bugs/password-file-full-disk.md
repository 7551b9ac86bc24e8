# `init charger-password` on a full disk corrupts the file

- **Case:** `edges-full-disk-corrupts-password-file`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** The repeated command printed a password that got 401, and gateways then failed to start.
- **Cause:** The failed append left part of a line, and the next one terminated it.
- **Fix:** Under a lock, the command validates the file, appends, and truncates it again after an error.
- **Tests:** `TestFailedAppendLeavesTheFileUnchanged`, `TestInvalidLineIsReportedUntilItIsCorrected`.
- **Rejected:** Replacing the file by a rename, which would reset its owner and mode.
- **Cost:** None.

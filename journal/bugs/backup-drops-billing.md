# A backup drops the only copy of a `StopTransaction` that has an `idTag`

- **Case:** `tools2-backup-drops-stop-transaction`, found by the second independent test of the tools, run by a model. [The removal of drivers' tokens](ocpp-backup-driver-tokens.md) had caused it.
- **Symptom:** After an outage of the CSMS and a restore, a transaction's final meter value never arrived.
- **Cause:** The backup left out each undelivered message that contained a token, and the states of all the others.
- **Fix:** It removes only the field from the end of a transaction and from a known only copy, and keeps each state under the new digest. A `StartTransaction` gets the tag `REDACTED`.
- **Test:** `TestOnlyCopiesReachTheCSMSWithoutTheirDriverTokens`, `TestBackupHoldsNoTokenOfADriver`.
- **Cost:** If the charger still has the end of its transaction, the CSMS gets it twice. A session whose start only the backup has names no driver.

We keep no other redacted copy, because it would arrive before the charger's own, and a CSMS that deduplicates would then lose the driver.

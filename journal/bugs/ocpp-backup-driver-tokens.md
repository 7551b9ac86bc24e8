# A backup held drivers' PINs and id tags

- **Found by** the independent test of connectors and credentials, run by a model. Cases: `edges-backup-holds-driver-tokens`.
- **How it showed:** The backup had the key code of a running transaction in plain text.
- **Cause:** The stored handover has each running transaction's token, and copies of undelivered billing messages.
- **Fix:** The store removes the tokens, the copies that contain one, and their digests while it writes a backup. That also covers the records of earlier releases.
- **Tests:** `TestBackupHoldsNoTokenOfADriver`.
- **Attempts and what remains:** Encryption was not built, because gateways share no key. The data directories therefore still hold both, and the docs say so.
- **Cost:** After a restore, a session that began before a reconnect is not resumed, and such a copy arrives only if the charger or its present connection still has it.

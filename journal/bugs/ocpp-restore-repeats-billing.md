# A restore makes the CSMS record a transaction twice

- **Found by** the independent test of the operator's tools, run by a model. Case: `tools6-restore-repeats-billed-transaction`, which is open. cd1c64c has it too.
- **How it shows:** A backup is taken in an outage of the CSMS, and restored after its copies were delivered, while the gateway restarts. A dropped 1.6 start then becomes a second transaction with the tag `REDACTED`.
- **Cause:** The record of the delivery is lost with the restore.
- **Why it stays:** OCPP cannot ask whether a message has arrived, so the same backup looks alike before and after the delivery. Leaving the copies out was tried, and [lost bills](backup-drops-billing.md).

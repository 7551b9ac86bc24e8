# After a restore, a disabled connector stayed inoperative

- **Found by** the independent test of recovery, run by a model. Cases: `recovery-restore-leaves-connector-inoperative`.
- **How it showed:** It was still `Unavailable` after 90 s without any cap, and status did not mention it.
- **Cause:** Only the handover records that the gateway has disabled it, and the backup's was older.
- **Fix:** The owner marks the handover of a restored or new record. The gateway then takes over an `Unavailable` connector of a charger that follows no limit, if there is no CSMS. Otherwise someone else may have disabled it, so status names it.
- **Tests:** `TestUnavailableConnectorOfARestoredRecordIsEnabledOrNamed`.
- **Cost:** Such a connector is also enabled if it was disabled by hand.

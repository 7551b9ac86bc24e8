# A repeated restore ignores a report, or takes an old one for current

- **Cases:** `fixes2-second-restore-drops-report` and `fixes2-backup-keeps-reported-flag`, found by a model's test of [the reports](restore-loses-evidence.md).
- **Symptom:** 48 A on a rating of 32 A after a backup was restored twice. And the review named no depot after the restore of an unconfirmed cluster's backup.
- **Cause:** A depot's cursor had only the highest reported epoch and one flag. But an epoch of an unconfirmed restore lacks the chargers that still wait for the confirmation, and the flag outlasted the next restore.
- **Fix:** The cursor lists the reported epochs, in any order. A depot counts as reported once one of them is from a confirmed store, and one is no older than the latest backup.
- **Test:** `TestRepeatedRestoreTakesTheReportOfAnEarlierEpochToo`, `TestBackupOfAnUnconfirmedStateNeedsNewReports`.
- **Cost:** A `topology reset` between two restores must be repeated.

# A restore skipped a corrupt record database silently

Case: `leads-restore-skips-corrupt-records-silently`. Found by the follow-up of the independent tests' leads, run by a model.

**How it showed.** With one flipped bit in the manifest, the restore took the backup's outbox and printed that no write was lost.

**Cause.** A corrupt replica and an absent one had the same error.

**Fix.** The plan names each damaged copy, and replays an intact log onto another export. The design, the other options and the random check are in [the record store in a restore](../restore-records.md).

**Test.** `TestRestoreReplaysTheRecordLogOfACorruptDatabase`.

**Cost.** The plan holds each member's record log in memory.

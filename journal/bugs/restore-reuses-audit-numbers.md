# A restore reused audit numbers

**Cases.** `recovery-restore-reuses-audit-numbers`, `store-audit-export-skips-entries-after-restore`, `clients-audit-export-skips-after-restore`.
**Found by** the independent tests of recovery, of the store and of the clients, each run by a model.

**Symptom.** An export that resumed with `--after` got 3 of the 13 entries since a restore, with exit code 0. It lacked the `restore` entry and the deletion of a safety rule.

**Cause.** `StartGeneration` raised the revision to the wall clock, but not the audit number. A position from the lost generation was refused
only until the new entries had reached it.

**Fix.** The audit number jumps with the revision, in a restore and in an override. The export then continues with the `restore` entry.

The skipped numbers are not reported under `gaps`. A gap says that *all* entries up to a number are gone, which is false here, and the
lost entries describe changes that the cluster no longer has either.

**Test.** `TestAuditExportResumesAfterAnEntryThatTheRestoreLost`.

**Cost.** Audit numbers have 16 digits after a restore, like versions. They remain exact in JSON.

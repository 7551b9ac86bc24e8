# After a restore, a running site could not get its depot

Case: `sites-restore-with-old-lock-needs-close-site`. Found by the independent test of the core, run by a model.

**How it showed.** The site's machine had been replaced after the backup. The depot read `offline` although its site was connected, and its vehicles stopped until `close-site`.

**Cause.** The restore keeps the backup's lock id, and only that lock could close the delegation.

**Fix.** The store marks a delegation that a restore has opened. A process that had an epoch until that update may close it: the earlier machine's delegation had been closed before it got its own, and it has not closed that.

**Rejected.** Any site with a later epoch than the backup's. One whose closure had an unknown result may have had a successor, which could still be granting.

**Test.** `TestOnlyTheSiteThatARestoreHasRevokedClosesAnotherLocksDelegation`.

**Cost.** `DepotUpdate.is_delegation_assumed` is new, is not stored, and is ignored by v0.5.0. A site that has also restarted has no such proof, and still needs `close-site`.

# A second restore undoes the repeated revocation of a key

- **Cases:** `fixes7-second-restore-undoes-repeated-revocation`
- **Found by:** the seventh independent test of the fixes, run by a model.
- **How it showed:** A key was revoked, reinstated and revoked again, and all servers stopped. A backup from the first revocation was restored, and then one from the reinstatement. The key was no longer revoked. Restoring the latter twice keeps it revoked.
- **Cause:** `revokeLostKeys` added a key to `LaterKeyIds` only if the backup lacked it. The first restore's log therefore had the key only under the older backup's revision, which the second restore ignores.
- **Fix:** Every key of a list that is newer than the backup counts as revoked after it.
- **Test:** `TestRepeatedRevocationOutlastsRestoresOfBackupsFromTheFirstRevocation`, and that case in `TestFixedBugs`.
- **Cost:** If the first restore gets only a list from before a reinstatement, the second revokes that key again.

# A second restore undoes the repeated revocation of a key

- **Cases:** `fixes7-second-restore-undoes-repeated-revocation`
- **Found by:** the seventh independent test of the fixes, run by a model.
- **How it showed:** A key was revoked, reinstated and revoked again, and all servers stopped. A backup from the first revocation was restored, and then one from the reinstatement. The key was no longer revoked. Restoring the latter twice keeps it revoked.
- **Cause:** `revokeLostKeys` adds a key to `LaterKeyIds` only if the backup lacks it. The first restore's log therefore has the key only under the older backup's revision, which the second restore ignores.
- **Fix:** None. The bug is open, and no fix has been tried.
- **Test:** That case, as an expected failure in `TestOpenBugs`.

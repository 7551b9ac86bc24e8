# A restore undoes a later revocation

**Found by** the review of the [restore's confirmation](../restore-confirmation.md), run by a model. It has no script.

**Symptom.** A token or key that was revoked after a backup worked again once that backup was restored.

**Cause.** The backup is the same with and without the revocation. So the store could only distrust all its tokens or none, and to revoke all would block every safety automation and meter just after a disaster.

**Fix.** The state keeps the fingerprints of the latest 5,000 revoked tokens. Members send them with the revoked keys to controllers and api nodes, which report their last
list from before a restore to its leader. The store takes each list that is newer than all it knows, until the confirmation. Gateways face the chargers' network, and their reports are ignored.

**Tests.** `TestReportRepeatsTheRevocationsThatTheBackupLacks`, `TestRunningNodesGiveARestoredStoreWhatItsBackupLacks`.

**Cost.** Up to 40 kB in each snapshot and member status.

**Second fix.** With every node stopped, the revocation was lost although it was in the directories that the restore archived. The restore now replays those and keeps their
revocations (`TestRestoreKeepsTheRevocationsOfTheDirectoriesThatItReplaces`). It ignores errors and panics, since a bad log may be its reason. It costs one replay for each
directory.

A model's test of that found two faults. It took the keys of every log, also at the stored commit index, which lags, and so undid a reinstatement (`fixes6-restore-revokes-reinstated-key`).
Keys now come only from the ends of the newest confirmed log and the newest unconfirmed one (`TestLogOfAnAbandonedRestoreHidesNoRevokedKey`). And one damaged byte hid a whole log (`fixes6-restore-ignores-damaged-log`), which is now read up to the damage
(`TestRestoreKeepsARevocationThatPrecedesTheDamageOfALog`).

A newer log of another cluster among the directories still hid the revoked keys, so each cluster's newest log now counts (`TestNewerLogOfAnotherClusterHidesNoRevokedKey`).
A key is thus revoked again if only another generation's log has its reinstatement.

**What remains.** The token works, with the restrictions of an unconfirmed restore, until the first report arrives. If no such node has kept running and the restore is given no old log, no input differs from one without the revocation, and the admin must repeat it.
A token that was revoked before format version 4 has left no fingerprint, so no node reports it (`fixes6-restore-undoes-revocation-in-released-log`).
Only an old log's audit trail shows it, which the restore now reads (`TestReplacedLogOfVersion3ShowsItsRevokedTokens`).
A log that is damaged before the revocation counts as none, without a warning.
`TestRestoreWithoutAReportKeepsARevocation` is expected to fail.

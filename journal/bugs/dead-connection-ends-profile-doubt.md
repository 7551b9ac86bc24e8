# A dead connection ended a restore's doubt about the profiles

- **Case:** seed 460019085 (`TestOCPPSchedules`), one of 27,000.
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** After the backup, an OCPP charger rebooted and a failed write deleted its guard. After the restore its lease was written first, and that write failed too. It had no profile, and so 16 A under a cap of 1 A (P1, O6).
- **Cause:** A restore marks both profiles as doubtful in the stored handover. A gateway still held the charger's connection from before the reboot, and sent its last `Status` to the new owner. That handover replaced the stored one, marks included. The closure of a site sets the same marks.
- **Fix:** The marks have the first epoch after their restore or closure, `profile_doubt_epoch`. Only a connection that has received them, or has answered a grant of that epoch or a later one, can end them. Any other gets no storage receipt, since the store does not have its handover as reported.
- **Tests:** The seed, the sequence "dead connections at a restore" with its mutation, and `TestOnlyAConnectionThatHasOutlivedARestoreEndsTheDoubtAboutTheProfiles`.
- **Rejected:** Ignoring such a handover loses its newer transactions. Trusting only the connections that the present owner has used needs no new field, but takeovers are frequent after a restore, and a connection whose request met one would wait 30 s for its receipt.

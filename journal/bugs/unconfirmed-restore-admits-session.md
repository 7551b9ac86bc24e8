# An unconfirmed restore admitted a session that a lost cap had refused

- **Cases:** `recovery-unconfirmed-restore-admits-session`
- **Found by:** the independent test of backup and recovery, run by a model.
- **How it showed:** A station without profiles went from 0 A to 32 A against a lost safety cap of 10 A, while status said that no limit rises.
- **Cause:** Admission control went by the restored caps. The test for it found a second path: an idle station with standby current got no grant at all before the confirmation, so its gateway never learned to refuse.
- **Fix:** Until the confirmation, a station that follows no limit keeps only the transaction that it had when the owner first saw it. An idle uncontrolled station is sent 0 A, which shows whether it follows limits.
- **Rejected:** Admitting no candidate at all. A session that began after the backup is a candidate too, and would have been stopped.
- **Tests:** `TestUnconfirmedRestoreAdmitsNoNewTransaction`
- **Cost:** Vehicles that arrive at uncontrolled stations wait for the confirmation, also where they had standby current.

# After a restore, a stranger's vehicle was started under the depot's id tag

Case: `operator-restore-resumes-later-vehicle`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** A backup had a transaction that a limit had interrupted. Its vehicle left, another waited without an authorization, and after the restore that one got the remote start.

**Cause.** A new connection adopts the stored interrupted transactions, however old the state is.

**Fix.** A restore that may lack writes deletes them. It keeps the running ones, whose ids a remote stop for a cap needs.

**Test.** `TestIncompleteRestoreResumesNoInterruptedTransaction`.

**Cost.** If such a charger reconnects during the restore, a vehicle that has really waited must be plugged in again.

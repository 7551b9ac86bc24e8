# A failed override could not be repeated

Case: `recovery-failed-override-hides-log`. Found by the independent test of recovery, run by a model.

**How it showed.** An override failed on a full disk. Its repetition found no log, and said to restore a backup.

**Cause.** The old state was archived before the new one was built. `cluster restore` shared that code.

**Fix.** With all directories locked, each new state is built in `raft.staging` and swapped in, while the old one waits in `raft.replaced`. Only when all are in place are the old ones archived.
An error, or the next opening of a directory after a kill, puts the old state back.

**Tests.** `TestInterruptedReplacementKeepsThePreviousCluster`, `TestFailedOverrideChangesNoDirectory`.

**Cost and limit.** No cost. A kill between the final renames of several directories leaves two cluster ids. The repetition names them, and no log is lost.

# The restore of an earlier backup dropped all newer records

Case: `operator-second-undo-drops-newest-records`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** After one restore, a second from an earlier backup lost the bills and audit entries in between, without a warning, although all directories had them.

**Cause.** Only the record group that the restored state names was opened.

**Fix.** The latest group that a directory's own control state names is taken. A group that no log ties to the cluster, as after the restore of a backup of v0.4.0, gets a warning. The design, the other options and the random check are in [the record store in a restore](../restore-records.md).

**Test.** `TestUndoKeepsTheRecordsOfALaterGeneration`.

**Cost.** `--ignore-old-logs` now replays the members' control logs too, to find their groups.

# Quarantined state filled a disk of the documented size

Case: `recovery-quarantine-fills-documented-disk`. Found by the independent test of recovery, run by a model.

**How it showed.** After rejoining from a corrupt snapshot, a store exited for lack of space at every compaction.

**Cause.** `DATA/corrupt` kept 128 MB of preallocated segments, as did each archive of a recovery.

**Fix.** Both now give up their unused space and keep their content. If the disk still fills, a member that has caught up deletes `DATA/corrupt` before it exits.

**Test.** `TestQuarantinedStateKeepsItsEntriesAndNoPreallocatedSpace`. The deletion on a full disk has no test.

**Cost.** On a full disk, the corrupt files are no longer there to examine.

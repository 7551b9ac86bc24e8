# Deleted billing messages stayed on disk for weeks

Found by a review of the documented exceptions, made by a model.

**How it showed.** By reading: on a quiet cluster, a delivered message and its driver's id tag stayed in the record log and in a table.

**Cause.** Checkpoints and compactions were due only by volume.

**Fix.** An hour after its start and then daily, each member takes a checkpoint and compacts the pending and rejected messages. It skips the compaction while the disk lacks room for its output.
Encrypting each message under a key that is deleted would need the same purge for the keys.

**Test.** `TestPurgeLeavesADeliveredMessageInNoFile` searches all of a member's files. The daily timer is not tested.

**Cost.** Each member rewrites its outbox once a day, which I did not time for a full one. After a restart, a member's log reaches back at most a day, so a peer that was away for longer copies the database.

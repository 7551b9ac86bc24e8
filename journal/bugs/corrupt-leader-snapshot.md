# A leader sent its corrupt snapshot without end

Case: `store-corrupt-leader-snapshot-blocks-follower`. Found by the independent test of the store, run by a model.

**How it showed.** With one flipped bit in the leader's snapshot, a follower refused 341 transfers in 70 s.

**Cause.** A failed transfer was only repeated.

**Fix.** After a failure the leader verifies its own file. If that is corrupt, missing or unreadable, it withholds it and takes a new snapshot from memory. It appends an empty entry, since a snapshot needs a new index.

**Test.** `TestLeaderReplacesItsCorruptSnapshot`.

**Cost.** Each failed transfer reads the file once more.

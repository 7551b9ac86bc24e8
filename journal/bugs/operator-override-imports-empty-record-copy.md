# An override took an unfinished copy for an empty record store

Case: `operator-override-imports-empty-record-copy`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** An override from a member that had not copied the records yet dropped all of them, without a warning.

**Cause.** Its empty database counted as a replica at entry 0.

**Fix.** A database without a position is no copy. The plan then warns, also in a dry run, and dates the loss from the cluster's start. The design, the other options and the random check are in [the record store in a restore](../restore-records.md).

**Test.** `TestOverrideWithoutACopyOfTheRecordsWarnsAndReusesNoSequence`.

**Cost.** None.

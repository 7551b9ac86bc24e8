# An override took a deposed record leader's entries over committed ones

Case: `operator-override-prefers-deposed-record-leader`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** With all three directories, the override printed "It holds every acknowledged write", and lost four of eight answered messages.

**Cause.** Copies ranked by their entry count, uncommitted entries included.

**Fix.** They rank by term first. The design, the other options and the random check are in [the record store in a restore](../restore-records.md).

**Test.** `TestOverridePrefersCommittedRecordsToADeposedLeaders`.

**Cost.** None.

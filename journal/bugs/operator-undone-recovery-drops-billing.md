# The undo of a recovery dropped the bills that were answered since

Case: `operator-undone-recovery-drops-billing`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** The documented undo, which puts the archived log back and overrides it, lost a transaction that `DATA/records` still had.

**Cause.** No control state named the later record group any more.

**Fix.** An imported group has a file that ties it to its cluster. One from v0.5.0 has none, and gets a warning. See [the record store in a restore](../restore-records.md).

**Test.** `TestUndoOfARecoveryKeepsItsRecordsOrNamesThem`.

**Cost.** One more file, which v0.5.0 ignores.

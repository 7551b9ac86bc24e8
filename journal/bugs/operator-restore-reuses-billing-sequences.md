# After a restore, a discard deleted a message that was not in its export

Case: `operator-restore-reuses-billing-sequences`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** A rejected message got the sequence of a lost one, so the discard of the earlier export deleted its only copy.

**Cause.** The outbox went on from its restored sequence.

**Fix.** Sequences and the numbers of `billing audit` jump to the wall clock in microseconds, as revisions do. A recovery without any copy of the records imports an empty one for that.

**Test.** `TestRestoreReusesNoSequenceOrNumberOfAChange` and `TestOverrideWithoutACopyOfTheRecordsWarnsAndReusesNoSequence`.

**Cost.** Sequences have 16 digits after a restore. The billing audit's records from before it no longer count toward its limit, and stay.

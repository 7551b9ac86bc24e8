# A takeover in an outage of the record store dropped events

Case: `store-takeover-drops-queued-events`. Found by the independent test of the store, run by a model.

**How it showed.** Of three sessions at most one had its events, and the stream had no gap.

**Cause.** An ended epoch's queue of events was deleted.

**Fix.** It is sent, before the successor's first events. An owner that exits meanwhile leaves a gap. See [the design](../stable-records.md).

**Test.** `TestTakeoverInAnOutageOfTheRecordStoreLosesNoSessionAndNoEvent` and `TestOwnerThatFailsInAnOutageLeavesAGap`.

**Cost.** An epoch's first events follow its first energy report, and wait 4 s more if that took over 2 s. Each ended epoch sends one more report.

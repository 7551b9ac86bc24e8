# An override called an incomplete log complete

Case: `recovery-override-claims-complete-log`. Found by the independent test of recovery, run by a model.

**How it showed.** `cluster override` said "It holds every acknowledged write" of a partitioned member's log that lacked an enforced safety rule.

**Cause.** It counted the peers' last reports as their final logs. A report is only a lower bound: its sender may have gone on without this member.

**Fix.** Only directories that were read count, and a log with a pending change of members is never complete. Reports still name a better log, now from the highest report instead of the last one read.
We considered trusting reports of members that had no leader, but two of them can elect one afterwards.

The test of the fixes found the same claim for logs that are marked as superseded (`fixes-override-calls-superseded-log-complete`). Those are now never complete.

**Test.** `TestOverrideIsCompleteOnlyWithLogsThatItHasRead`. An end-to-end test had expected the false claim.

**Cost.** An override of one directory of three always warns of a possible loss.

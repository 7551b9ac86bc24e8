# After a slow commit, the history read `enforced` for a new cap that was exceeded

- **Cases:** `record6-slow-commit-reads-enforced-in-history`, found by the independent test of recorded load, and `fixes26-slow-commit-still-reads-enforced`, found by that of this fix. A model ran each.
- **Symptom:** With 0.7 s for each fsync, a cap of 20 A above 64 A read `enforced` for its first 0.43 s. The owner's next report corrected that. If the owner was killed first, it stayed.
- **Cause:** The store dates a rule before its commit, and a confirmation needs no disk. So a report could cover time after that date although its owner did not have the rule.
- **Fix:** A gap that starts within 1 s after the start of a rule's time in a depot now covers that time too, unless an excess shows that the owner had the rule. Scheduled rules had this already.
  The time since the latest report is such a gap. [Longer commits](history-hides-stalled-commits.md) have a gap of their own. The history is built when it is read, so no format changed.
- **Missed at first:** A query that ended before the gap did not load it, and merged versions have only one start. The query now loads gaps for another second, and in a run each gap covers the second before it.
- **Tests:** `TestReportThatMayPrecedeTheCommitOfARuleIsNoEvidence`, `TestQueryThatEndsBeforeAGapHasTheTimeThatTheGapCovers` and `TestGapCoversTheLastSecondOfMergedVersions`.
- **Cost:** A new cap that was never exceeded reads `unreported` for up to 3 s instead of 2 s. If its owner fails then, up to 1 s in which it held becomes part of the gap.
- **Left:** An excess that another cut ends within the commit is still missed.

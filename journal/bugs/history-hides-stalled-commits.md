# While commits stalled, the history read `enforced` for an exceeded cap

- **Case:** `record-disk-stall-hides-excess`, found by the independent test of recorded load, run by a model.
- **Symptom:** In a stall of the stores' disks, 11 s at 32 A under a scheduled cap of 10 A were recorded as `enforced`.
- **Cause:** A confirmation needs no disk. Owners went on reporting that they observed, without the entry that starts the rule.
- **Fix:** The leader notes each time in which an entry has been uncommitted for over 1 s, and puts it into the header of later entries. The store records it as a `no_store_majority` gap of all rules. A recorded excess takes precedence from its measurement on.
- **Tests:** `TestEntriesReportEachPartOfAStallOnce`, `TestStalledCommitsAreAGapExceptForARecordedExcess`.
- **Cost:** A field of format version 4. Each such stall is a gap, also for rules that did not change in it.
- **Later:** An excess that was measured after the commit was backdated to its rule's date, over that gap. It stated 12 A for 10 s in which a charger had 32 A (`record3-history-understates-after-stalled-commit`, found by a later independent test). The gap now replaces the backdated part (`TestExcessThatWasMeasuredAfterStalledCommitsDoesNotReplaceTheirGap`).

| Rejected | Why |
|---|---|
| A flag in the confirmation | The reports of the stall's first second are in the log by then. |
| Reporting the stall after its end | A stalled leader is often replaced, and its successor would not know of it. |
| Letting each member note late entries | A replay after a restart would make its whole log a gap. |

**Left.** A commit of under 1 s is no gap, so an excess that begins and ends within it can be missed. A lower threshold would turn each busy moment into a gap.

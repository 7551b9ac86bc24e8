# Moving the audit trail and the cap history to the record store

## Problem

Both lived in the control state, in memory. The operators' audit trail held 100,000 entries, which is 20 s of the peak. The cap history
had 58 MiB for each tier and 1 MiB for the depots' labels, so 27 edits of a label in 400 depots made all earlier history unreadable.
Several answers also depended on the present instead of on the record:

- A limited token's entries followed the depots' present labels.
- A total's gap became `enforced` when its version was merged, and a total's excess was cut into brief ones at each version.
- A gap after a depot's last report became `enforced` when a late report arrived.
- A clock that was set back moved the dates of open records.

## Options

| Question | Option | Result |
|---|---|---|
| Who writes the records | Each member writes its own copy as it applies entries | Not built. A member that installs a snapshot would have a hole, so answers would depend on the leader. |
| | The api waits for both groups before it answers a write | Not built. A full record store would refuse cuts. |
| | Replicated queues in the state, copied by conditional batches and trimmed by a log entry | Chosen. A fact is as durable as its write. A reader merges the store with the queue, so it waits for no transfer. |
| What the state emits | Raw reports and edits, folded into periods beside the record store | Not built. Totals need the state's divisions, and every query would have to fold the queue. |
| | Ended periods, excesses, gaps, spans and nights | Chosen. The old logs become the queues, so the migration only renumbers, and an old entry drops the same chunks as before. |
| Finding one rule in 13 million entries | An index key for each entry | Not built: it doubles the writes. |
| | One summary for each 1,024 facts, with its dates and the hashes of its rule and token ids | Chosen. It costs up to 4 bytes a fact, and is the unit of deletion too. |
| Labels of an entry's time | Copy the depot's labels into each entry | Not built. A label rule would need those of 400 depots, and old entries have none. |
| | Look them up in the depots' spans, which now have revisions | Chosen. It also answers for the entries of v0.2.0 and later. |
| Brief excesses in a full budget | Fold them into the counts of their merged versions | Dropped while it was designed. Under a fleet rule, one block of versions matches 400 blocks of excesses, so no bounded window has both. |
| | Merge them for each depot and rule, into a count with a start and an end | Chosen. Each stream is then merged by itself. |
| A clock that is set back | Close everything and start an era, whose records the timeline keeps apart | Chosen. Moving the dates, as before, lost the first pass. |
| Records that are newer than a restored state | Delete them | Not built. The audit entries of lost writes tell the admin what to repeat. Cap records are skipped by number instead, since the state reopens their periods. |

A gap must be final. So a report vouches only for the 5 s before its own date, and a query shows as a gap only what no later
entry can cover. The time in between is in no interval. Under a total, that is the time on which any of its depots has yet to report.

## Measurements

On a shared 32-core machine with a load above 100, so the times are upper bounds.

`BenchmarkAuditTrail` saved 13.5 million charger caps in batches of 1,000, on one store with 6 processors:

| | |
|---|---|
| An entry with its previous rule, key and index | 205 bytes, so 2 GiB hold 35 minutes of the peak instead of 20 s |
| The record store's directory with that budget full | 770 MiB |
| Entries saved and transferred | 71,600 a second |
| The latest 100 entries; the oldest 10,000 | 1.9 ms; 72 ms |
| A rule with one entry; the latest 100 of a rule that is in one block of 60 | 175 ms; 239 ms |

`BenchmarkRetention`, with 399 days of a utility cap in each of 400 depots, in a record store in memory:

| The caps change every | Size | Days with each version | Days dropped |
|---|---|---|---|
| 6 hours | 128 MiB | 399 | 0 |
| 15 minutes | 510 MiB | 56 | 0 |
| 5 minutes | 510 MiB | 0.02 | 0 |

At 5 minutes the merged versions alone exceed their reserve, so each window is merged as soon as it is full, while the brief excesses use the rest of the budget.
A query for one depot over all 399 days first took 3.2 s at 15 minutes, against a timeout of 4.5 s. With the depot's id as a record's first field, the others
are skipped without decoding, and it takes 0.5 s. That field cost 6 of 62 days with each version.

## What went wrong

- The first pending time began at the last report. But a gap was still extended back to a rule that had started in the second before, so
  `enforced` could turn into a gap. An end-to-end test caught that. The opposite, a late report's gap without that extension, was found by the
  simulation's new check in 1 of 3,000 schedules.
- Spans from the upgrade of v0.1.0 had revisions, and so began after every old entry. A limited token lost its label rules. The recorded answers of that release caught it.
- Two overlapping records of a total with equal amounts were shown in the order of their streams, so an interval changed when the longer one ended. Ordering
  all of them by start changed the gaps in the answers of v0.4.0. Only proven excesses are ordered so now.
- The reports of a depot that a restore holds first lost their dates. An open excess then covered time that nobody had observed, with too low an amount,
  in 3 of 10,000 schedules. They are ordinary reports now, and the hold is a gap beneath their excesses.
- A merge of spans keeps only the labels that all of its spans have. One rare change of a label therefore costs its rules the whole window. That begins only above 64 MiB of label changes.

# Data of earlier releases as a test

## Problem

The only fixture was a cluster of f5d0639, compared as decoded snapshots. Such a test has to be rewritten together with the state machine that
it should guard. A walk over its fields also showed that its log of 33 entries had no registration, drain or resumption of a controller, no conditional
rule write and no zone offset. There was no fixture of fbd6c88.

## Design

A program drives `dev` of a released binary through its public interfaces. It makes the same changes in two regions, one before the snapshot and one after it,
with a restore between them. Refused batches force the snapshot, since they fill the log and leave the state small. The released binary then opens a copy without gateways,
and its responses are the expected values. The log of fbd6c88 has every kind of write, of controller command and of entry.

Ceilings, readings and budgets are in no response that stays the same over time. A test in package `store` compares them in the backup file, and another
that the log replays to the backup's state. Only the first depends on the snapshot's encoding.

Not in the archives: records that retention has displaced, a cap that lasted 15 minutes, a snapshot between two fragments, and data that f5d0639 wrote and fbd6c88 continued.

## What went wrong

- Three recorded values depended on when the data was opened: the cause of the last gap, the peak of an excess that had not ended, and the shortfalls of the
  current night. The tests were then also run with a clock 400 days ahead.
- The count of brief excesses of a rule's current version also rises after the data is opened, so the test skips it for the two rules that change often.
- A repeat of a depot's write with a key of f5d0639 gets 409 since fbd6c88, where it got its first version before. The write gained a field, and so another hash. Nothing is applied twice, and the
  test pins the 409.
- A total's excess took its chargers from the depot's last overlapping record, and a sort by amount silently made that the highest. The test noticed, and we first
  skipped those lists as an intended change. But the highest is the brief first record, in which cut-off chargers are still `unacknowledged`. It is now the record with the longest
  overlap. The test compares the chargers and their reasons again, and skips only their amperes: 32 A where fbd6c88 showed the 6 A after their leases.
- `dev` could not open the directory of f5d0639, whose gateways have no P-256 certificate. It now renews them.

# A record store beside the control state

## Problem

Billing messages, the audit trail and the cap history lived in the control state, which is in memory and is written whole at each snapshot. So a charger's
bills had 16 KiB, and the operators' audit trail held half a minute of the peak. The outbox needs 4 million messages, and none of that may delay a cut.

## Options

| Question | Option | Result |
|---|---|---|
| Raft | A second wrapper around the library | Not built. `consensus` already rejoins after old disks, and has the simulation. |
| | A second `replica.Replica` | Chosen. It needed one struct, `replica.Group`: a service name, a metric prefix and a hook before a snapshot is accepted. |
| Snapshot | The database in the snapshot file | Not built: gigabytes would be rewritten at each checkpoint. |
| | Only a position, after a flush | Chosen. Entries carry their own numbers, so a replay skips what the database has. Pebble then needs no log of its own, and any newer copy of the database is valid under any older snapshot. |
| Catch-up | Push the database with the snapshot | Not built. The leader keeps at most 256 MiB of log for a slow member, so a longer copy would be obsolete on arrival, for ever. |
| | Copy Pebble's files | Not built. It is faster, but copies corrupt blocks unread, and backups would need a second format. |
| | The member pulls keys, then the entries spooled meanwhile | Chosen. The copy ends at the present, and the next snapshot is accepted at once. |
| | Reopen the replica after the copy | Not built. A member without a log takes a new Raft ID at each start, which makes the leader take a newer snapshot than the copy. The database is swapped under the running replica instead. |
| Creation | Once all members report no records | Not built. One dead store would block billing after the upgrade. A majority is unsafe: one lost disk and one late member would create a second, empty group. |
| | The control leader creates a group of one, and the control log marks it as established once a majority votes | Chosen. Before that it accepts nothing, so any later leader may replace it. |
| Leases of queues | One for each queue, in the log | Not built: 60,000 renewals for nothing. |
| | One for each gateway, in the leader's memory | Chosen. Claims fence in the log, so a wrong expiry costs at most a marked duplicate. |
| Takeover of a queue | The new holder repeats the open attempt | Not built. Each reconnect during a delivery would send a duplicate whose reply was not lost. It waits for that attempt or its gateway's lease instead. |
| Retention of history | In the record store, by a time index | Not built. The cap history merges old records in place, so its producer owns its keys and budgets, and the store is a plain ordered map. |
| Restored bills | Without id tags, as before | Not built. Such a bill is lost, and signed meter values hold the tag anyway. Backups now hold them, and say so. |

## What failed

| Finding | Cause and fix |
|---|---|
| Replacing a store's only member stopped the record group for good, at once and then in 2 of 10 runs | The check before a removal passed whenever the control leader saw no record leader, and so did the wait after it. Both now need evidence that the remaining members vote. |
| A power loss left Pebble without its manifest, in 1 of 6 runs of the test with torn writes | Pebble creates a manifest and its marker with no directory sync between them. A wrapper of its file system adds that. 25 further runs passed. |
| A batch of 7 MiB was never answered under the race detector | First guess: the client took a slow leader for dead and sent it again. Heartbeats fixed that, and it failed again. The batch outlasted the call's 4.5 s, and each retry queued behind the last, in a window that counted batches. The window now counts bytes, and a batch waits while a leader runs. |
| While 4 million messages drained, a charger waited 2.9 s at the median and up to 6.5 s | Thousands of attempts stood before each append, in one order. A client now sends at most 256 starts of attempts at a time, after all other commands, unless a charger waits for one. |
| The benchmark reported unmarked duplicates | They were marked. It had looked them up by the charger's message id, which a gateway replaces. |
| The first benchmark filled one queue after another | That is the cheapest order for the database. It now interleaves all queues, as an outage does. |

## Figures

All are from `bench billing` at 1,000 messages a second, on 8 cores that other work shared at a higher priority, and from one run each.

| Change | Before | After |
|---|---|---|
| Attempts yield to other commands | Answers while draining: p50 2.9 s, longest 6.5 s, 357 a second | 1.7 s, 3.9 s, 772 a second |
| A waiting charger expedites its queue's attempt | Those | 0.6 s, 3.7 s, 976 a second |

The first change gained less than expected, because a gateway sends one command at a time for each charger: the append now waited for its own demoted attempt.
Over the whole drain the median was 0.45 s and the longest 6.6 s, while the machine's load was up to 340.
What remains is two round trips through an applier that the drain saturates. A smaller share for attempts should shorten them, and was not measured.

The applier took about 10,000 appends a second, and drained 2,000 to 4,600 messages a second depending on the other work. Over half of its time in a drain is Pebble's seeks.
The last run delivered all 5,250,759 messages in order, with 229 duplicates that followed lost replies.
A member copied 4 to 4.5 million messages in 34 to 39 s, under load. Its memory was 395 MiB at 1 million and 419 MiB at 4 million, and up to 627 MiB while a member restarted.

The phases of that last run, with `--backlog 3600000 --phase-duration 15s`. Memory is that of the largest node. The outbox marked 1,258 messages as possibly duplicated.

| Phase | Pending at its end | Charger's answer, p50 / p99 | Safety cut, p99 / longest | Store | Gateway |
|---|---|---|---|---|---|
| CSMS up | 0 | 0.7 / 4 ms | 17 / 21 ms | 72 MiB | 78 MiB |
| CSMS down | 15,100 | 2.9 / 31 ms | 47 / 51 ms | 125 MiB | 81 MiB |
| The first million, at 13,000 appends a second | 992,084 | 12 / 87 ms | 41 / 70 ms | 395 MiB | 77 MiB |
| The fourth, at 9,000 | 3,990,625 | 19 / 95 ms | 45 / 72 ms | 419 MiB | 79 MiB |
| Leader killed | 4,025,453 | 5.8 / 67 ms | 46 / 69 ms | 627 MiB | 150 MiB |
| Leader killed, and back with an empty disk; its copy took 37 s | 4,079,717 | 4.9 / 70 ms | 36 / 108 ms | 603 MiB | 145 MiB |
| Gateway killed | 4,094,873 | 3.8 / 109 ms | 23 / 34 ms | 589 MiB | 162 MiB |
| Draining, with a store and then a gateway killed | 3,977,603 | 625 / 1,881 ms | 77 / 175 ms | 523 MiB | 375 MiB |
| Draining the rest, for 18 minutes | 0 | 449 / 1,731 ms | 91 / 594 ms | 605 MiB | 394 MiB |

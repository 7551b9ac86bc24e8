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
| While 4 million messages drained, a charger waited 2.9 s at the median and up to 6.5 s | Thousands of attempts stood before each append, in one order. A client now sends at most 256 starts of attempts at a time, after all other commands. |
| The first benchmark filled one queue after another | That is the cheapest order for the database. It now interleaves all queues, as an outage does. |

## Figures


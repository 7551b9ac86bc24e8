# What bounds the queues of facts

## The problem

Audit entries and cap records wait in the control state for the record store. Each queue dropped its overflow in the entry that caused it. That had two opposite faults:

- The bounds, 4 to 64 MiB, were smaller than the output of one batch, which is up to 250 MiB. So a healthy cluster lost records.
- Their sum, 480 MiB, was larger than the reserve for snapshots. So with full disks the stores exited.

The state machine cannot tell these situations apart, because it knows neither the record store's health nor the disks.

## Options

| Option | Result |
|---|---|
| Refuse or split large batches | Not built. The limit of 100,000 operations is public, and a safety batch must not be refused. |
| Drop only facts that are older than some seconds, by the entries' dates | Not built. After a power loss or a step of the clock, the first entry would drop what a healthy record store was about to take. It also makes full disks worse. |
| Reserve disk space for all queues | Not built. Two snapshots exist at a time, so each store would allocate 1 GiB that is nearly never used, and reach the record store's thresholds that much sooner. |
| The leader decides, and an entry names the dropped facts | Chosen. `facts.Supervisor` has the decision, and snapshots keep their form. |

While the record store makes progress, a backlog closes the routine lanes: those of batches at any excess, and the others from 256 MiB, so that one large batch delays no single write.
The measure is what the record store lacks, not what the state has confirmed, which is up to 2 s later.
An entry still drops facts at an excess of 1 GiB, which bounds the memory under a flood of safety writes.

Ended rules are deleted 1,000 in an entry, so a million that end at once make over 1 GiB of facts within seconds. My first version paused that while a queue was overfull.
But a restore replays the log without its confirmations, and so has other queue sizes. It would have deleted other rules at other revisions. The leader now marks each entry with `defers_expiry` instead.

## What took the transfer's turn after a takeover

With 600,000 chargers, a restart of the controllers kept the operators' queue full for 30 s. `BenchmarkTransferDuringTakeover` reproduces that with three stores in one process:
four controllers send the first reports of all depots, while rule changes make 10 MB/s of audit entries.

Each charger's energy and event cost the record store's one applier about 30 µs together, mostly in Pebble's lookups. Each controller kept two batches of 512 KiB in the log, so any other
command waited for about 2 s. The transfer sent 1 MiB, waited for it, and waited again for its own replica. So it got a twentieth of the rate that it needed.

Now a client's batch of reports has 64 KiB, the leader admits 256 KiB of the controllers' reports at a time, and the transfer takes a quarter of its backlog, up to 6 MiB.
I measured the three only together. On 4 cores of a shared machine, old and new alternately, both with the queues that drop nothing:

| Chargers | Build | Fullest queue | Rule batches a second, of 10 offered | Slowest billing command | All reports |
|---|---|---|---|---|---|
| 300,000, three runs | Before | 1.04 to 1.24 | 5.4 to 5.8 | 2.3 to 3.0 s | 12.8 to 14.4 s |
| | After | 0.39 to 0.44 | 9.3 to 9.4 | 0.46 to 0.62 s | 11.6 to 14.4 s |
| 600,000, one run | Before | 1.12 | 3.1 | 2.7 s | 27 s |
| | After | 0.43 | 8.5 | 0.54 s | 31 s |

A fill of 0.4 is the 2 s that a confirmation takes at this rate. This was not repeated on 16 machines.
Sites are outside the window, since their billing messages share a stream with their reports. So hundreds that return at once can still delay the transfer, which then holds routine writes back.

## Costs

- When the record store fails during a backlog, or the control leader changes during its outage, batches get 429 for up to 15 s.
- With full disks a queue grows only to a sixteenth of its size, and the reserve is 64 MiB larger.

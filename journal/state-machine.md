# The store's state machine and its write path

The figures are from one 32-core VM whose load average was between 10 and 200 from other work. They compare designs and
are not results of the product.

## Revisions are not Raft indexes

One entry holds many writes, and each write needs its own version. The state therefore counts revisions itself. That
also lets a restore jump the revision without touching the log.

The first jump was to `max(wall clock, revision + 2^33)`, as a margin for a slow clock. That was wrong: the margin puts
the revision 2.4 hours ahead of the wall clock, so a second restore of an older backup within that time reused epochs.
The simulation found it. The jump is now to the wall clock exactly.

## Exactly once

A proposal that is in flight at a leader change may or may not commit. Reporting each as 504 would fail writes in every
failover, and a blind retry would apply some twice. So each lane of a client numbers its writes, and the state keeps
their results until the client reports that it no longer waits for them. A leader that loses its term answers nothing
and ends the stream. The client reports "not saved" only if every attempt was refused before it was proposed.

Results and idempotency keys are kept by count. Expiry by age was rejected: a new leader with a fast clock would erase
the table at the one moment when it is needed, and memory would grow with the write rate.

## Schedules and a wrong clock

| Option | Failure |
|---|---|
| The clock never goes back | One leader whose clock is in 2031 freezes all schedules until then. |
| The clock is the leader's | A failover at 22:00 to a leader 200 ms behind undoes the tariff flip and repeats it. |
| Hold for up to a minute, follow beyond that (chosen) | A leader that is minutes off shifts schedules while it leads. |

UTC offsets travel in the log because hosts' time zone databases differ. Sending them from a timer would leave a few
entries after a daylight-saving change with the new time and the old offset, and start a 03:00 rule an hour early for a
moment. The proposer instead stamps them on the first entry of each minute.

## Applying a large batch

`BenchmarkApplyBatchOf60000Rules` replaces one rule on each of 60,000 chargers. The first version took about 100 ms. The
guess was that the copy-on-write B-tree, which snapshots need, was the cost. The profile gave it 26%, and about half to
cache misses in three hash maps keyed by charger id and a small map of rules for each charger.

| Index | Batch, three alternating runs | Takeover of all depots |
|---|---|---|
| Three maps, and a map for each charger (efefa08) | 116, 117, 112 ms | 41, 36, 45 ms |
| One entry for each charger, reached from the saved rule (6514472) | 61, 54, 59 ms | 30, 27, 28 ms |

## 600,000 chargers in one state machine

At [ten times the fleet](scale-out.md) the applier saturated, beside a garbage collector that took most of a core. A
profile at 50,000 changes/s gave 8.5 µs for each write, nearly all in cache misses of 200 to 500 ns. Each rule was seven
heap objects, and each snapshot built a message for every charger and then one buffer for everything.

`BenchmarkTenTimesTheFleet`, three rounds with the three builds side by side, on four threads each:

| Build | Apply, µs for each write | Full collection, ms | Heap, MiB | Snapshot, ms |
|---|---|---|---|---|
| `a98f7ba` | 4.1, 4.6, 4.7 | 433, 495, 627 | 535 | 760, 879, 1,139 |
| Idempotency keys in [hash chains](soak.md) | 3.1, 4.1, 4.9 | 429, 471, 484 | 522 | 878, 1,083, 1,089 |
| Also rules kept encoded, and a streamed snapshot (`b9f19b2`) | 3.5, 3.7, 4.0 | 182, 220, 234 | 377 | 154, 304, 310 |

We expected the apply to halve, since a write that changes only effects no longer reads the old rule. It fell by a fifth:
the misses in the map of ids remain. The gain is in the collector and the snapshot. The price is decoding: handing 60,000
chargers' rules to a new owner takes 44 to 51 ms instead of 22 to 26.

Creating a rule costs 2 to 3 µs more than replacing one, for the B-tree of ids. Keys with the first 24 bytes of the id inline
were to save its cache misses. They gave 8.9 µs against 7.4 to 8.4, and 35 MiB more heap, and were not committed.

Two changes to the log (`2d926eb`) were measured only together with these:

- The entries since the last snapshot, 42 MB, were the largest part of the heap. Applied ones now leave memory between
  snapshots, and a follower that needs them gets a new snapshot.
- The write that activated a new log carried every entry that was committed while its snapshot was written. The snapshot's
  goroutine now copies those beforehand.

At `peak --rate 50000`, in three alternating runs on an idle machine, all of it took the three stores from 1,153 to 1,343
MiB down to 760 to 791, and from 3.7 to 3.9 cores down to 3.2 to 3.5.

## Safety writes beside routine ones

The log is ordered, so a cut can overtake only what is not yet in it. Safety writes and controllers' writes are proposed
at once. Routine entries wait in the leader while 128 KiB of them are unapplied. That admits about 1,000 writes per commit
round, or 200,000 per second at 5 ms. A smaller window shortens the wait of a cut and lowers that ceiling.
Small entries have 512 KiB, for [slower commits](scale-out.md).

`BenchmarkSafetyWriteBesideBatches` submits 60,000 charger rules at once and times the safety writes meanwhile, with
three members and the client in one process. With the first index, at a load average near 190, in two runs:

| Batch size | Safety write, median | Maximum |
|---|---|---|
| 150 | 11, 28 ms | 119, 110 ms |
| 1,000 | 25, 31 ms | 128, 125 ms |
| 60,000 | 1.6, 1.6 ms | 305, 378 ms |

The last row is a known miss. A batch is atomic, so a cut that follows it in the log waits until it is replicated and
applied. Staging a batch in small entries would hide the replication but not the apply, nor the session update of
several megabytes that precedes the cut on the controller's stream. It was not built.

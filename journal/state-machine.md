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

## A state without pointers

With encoded rules, the leader's heap at 600,000 chargers still had about 12 million pointers. A collection marked for 0.3 to 1.1 s on
the [8-core machines](scale-out.md), commits took 60 to 150 ms meanwhile, and that decided the p99. A 24 GiB heap only made it rarer.

The leader uses about 2 of its 8 cores, and the applier 0.5 to 0.6 of one. So the work fits one Raft group, and only the collector
was in the way. Several groups would have cost the single version order and atomic batches, and were not built.

| Was | Is |
|---|---|
| A map, a B-tree, two lists and three objects for each rule | Two `packed.Map`s, by id and by target: sorted pages of up to 128 entries in one byte slice, copied on write for snapshots |
| A map entry and an object for each charger | A third one |
| A message for each charger and circuit, and a slot that points to them | Each depot's topology in its snapshot encoding, decoded for a takeover, a topology change or a read |
| Device ids as slices in each record | Offsets into one byte slice for each depot |

Three rounds, with the four builds side by side on four threads each. The first four columns are `BenchmarkTenTimesTheFleet`, whose
uniform choice of rules is the worst case for the cache. The others have 60,000 chargers.

| Build | Full collection, ms | Heap, MiB | Snapshot, ms | Apply, µs for each write | Batch that replaces, ms | Batch that creates, ms | Takeover, ms |
|---|---|---|---|---|---|---|---|
| `e9af1ff` | 254, 293, 322 | 377 | 311 to 422 | 4.8, 5.0, 5.0 | 52 to 61 | 85 to 90 | 56 to 59 |
| No pointers; chargers in a Go map by SHA-256 (`33f1ecb`) | 19, 19, 22 | 207 | 90 to 96 | 5.7, 6.1, 6.3 | 82 to 103 | 105 to 108 | 81 to 91 |
| Also a hash byte for each key, packed page bounds and a filter for each idempotency chain (`a366c50`) | 18, 18, 21 | 208 | 107 to 120 | 4.9, 5.1, 5.1 | 87 to 90 | 114 to 118 | 80 to 90 |
| **Also chargers in a packed map** (`af3f87c`) | 14, 14, 16 | 217 | 86 to 117 | 4.5, 5.5, 6.1 | 67 to 76 | 95 to 108 | 74 to 88 |

The collector gains a factor of 20. The price is about 15 ms more for a batch of 60,000 rules, and 25 ms for a takeover of 60,000 chargers.

A real cluster with the topology of scale 10, 50,000 changes/s and no chargers connected gave, in one run each:

| Build | Leader's marks | Applier, cores | Of that: looking up rules and chargers, idempotency keys |
|---|---|---|---|
| `e9af1ff` | 167 to 272 ms | 0.52 | 0.15, 0.08 |
| `33f1ecb` | 12 to 17 ms | 0.59 | 0.24, 0.08 |
| `3d6d59c` | 12 to 15 ms | 0.52 | 0.20, 0.03 |

At `peak --rate 50000`, four alternating runs on a quiet host gave a convergence p99 of 45, 37, 35 and 34 ms at `dbfa5ac`, against 75, 51, 56 and 55 ms at
`e9af1ff`. Changes to the gateway and the simulator lie between them too. Three earlier runs of `dbfa5ac`, on a host with steal, gave 45, 89 and 144 ms.

Wrong guesses:

- **A binary search within one page is cheap.** It was seven dependent cache misses, and made the applier slower than before. With a
  hash byte for each key, a lookup reads three lines.
- **A hash table is the fastest charger table.** It is for random writes, by about 0.5 µs. But a batch names chargers in order, and then the hash
  cost 570 ns for each, against pages that stay in the cache. The flip is made of such batches.
- **Nothing else holds decoded rules.** Each depot kept its latest update, so one batch left 240,000 objects behind.
  `TestStateHasNoObjectForEachChargerOrRule` found that.

The applier remains bound by cache misses, at about 10 µs for each write, so one group ends near 90,000 changes/s on this machine. That figure is
extrapolated. Overlapping the lookups of a group of entries would be the next step.

`PrepareWrite` spent 2.2 of its 3.4 µs in the reflective encoder, for the body hash. Rule batches without labels now use the generated one, which
gives the same bytes. Its effect on latency was not measured by itself.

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

# The store's costs, a second pass

## The problem

After [the first pass](store-density.md), the leader's applier was 68% busy with 600,000 chargers, the stores used 24% more CPU than in 935a1abd, and they had 13 of the 41 KiB for each charger.

Profiles of all three stores in `peak`, on 8 cores of an overloaded EPYC machine, are flat. These are shares of their CPU:

| | 60,000 chargers, 5,000/s, scarce CPU | 6,000 chargers, 4,000/s, spare CPU |
|---|---|---|
| Applying entries, with the history | 24% | 20%, of which sending is 4 |
| Writing the logs, with the messages that follow | 14% | 27% |
| Receiving and checking writes and Raft messages | 17% | 22% |
| The record store: applying; flushes and compactions | 8%; 9% | Under 2% |
| Snapshots and checksums | 7% | Under 2% |
| The scheduler; the collector | 7%; 4% | 15%; 4% |

## Result

These are three alternating runs of 297a8453 and of 1236b296's store on a 32-core EPYC virtual machine, seeds 410011 to 410013. All were verified. The host delayed the processors by 18, 5 and 54 s in the old runs, and by 3, 21 and 48 s in the new.

| | Before | After | Target |
|---|---|---|---|
| `peak` for 20 s: the stores' cores | 2.40, 2.27, 2.28 | 2.13, 2.23, 2.18 | 935a1abd has 1.9 to 2.0 |
| Their memory, KiB for each charger | 12.9, 12.3, 12.9 | 10.4, 10.3, 10.3 | |
| Convergence p99, ms | 11.1, 10.8, 11.2 | 10.9, 11.7, 11.5 | 12 |
| Safety cut p99, ms | 7.3, 6.7, 7.2 | 6.9, 7.3, 8.0 | 8 |
| `--scale 0.5 --rate 40000` for 9 s: the stores' cores | 3.93, 3.94, 3.80 | 3.67, 3.79, 3.68 | |
| The leader's applier, µs for each change | 10.2, 10.3, 10.6 | 9.5, 9.6, 9.7 | **4: missed** |
| A follower's, with decoding | 8.8 to 9.1 | 7.4 to 8.2 | |
| Written by each member, MB/s | 31 to 33 | 29 to 30 | |
| Convergence p99, ms | 29, 26, 43 | 22, 27, 30 | |

The p99 of `peak` may have risen by 0.3 ms, which more frequent collections would explain. The other roles were up to 8% slower in the last two new runs, so three runs cannot tell.

Two more workloads ran side by side on a contended host, without the last two changes below. The delays were 233, 117 and 39 s before, and 42, 104 and 25 s after, so they show no clear gain in latency. **Both miss their targets.**

| | Before | After |
|---|---|---|
| `--server-cpus 4`: convergence; cut p99, ms | 1,057; 227. 541; 167. 396; 137 | 135; 75. 178; 96. 509; 139 |
| The stores' cores | 1.05, 1.10, 1.10 | 1.02, 1.01, 1.05 |
| `--rate 50000 --server-cpus 9`: convergence p99 | Not sustained: 10.4, 8.7, 7.7 s | Not sustained: 5.6, 7.2, 6.6 s |
| Failed writes | 133,577, 66,639, 15,510 | 0, 18,422, 0 |

The applier gains more with a large state. This is the CPU time of `ApplyGroup` in `BenchmarkTenTimesTheFleet` and in variants of it, in seconds, with old and new running at the same time. A core's speed varied by a quarter.

| Shape | Before | After | The history's goroutine, before; after |
|---|---|---|---|
| 4,000 depots of 150 chargers | 12.9, 11.7 | 8.8, 9.0 | 2.6; 3.3 |
| 15,000 of 20, with half the changes like the next rows | 5.9 | 4.2 | 1.4; 1.9 |
| 30 of 9,000 | 4.6, 4.7 | 3.4, 3.4 | 0.6; 1.2 |
| 1,500 of 150, whose operator rules change their daily windows | 10.2 | 8.3 | 1.1; 2.5 |
| 400 of 150 under a fleet's total | 4.0, 3.2, 3.9 | 4.3, 2.9, 2.9 | 0.8; 1.2 |

## Each change

A percentage is of the old applier's time in the first row above. It is the difference between two profiles, not a run with that change alone.

| Change | Its gain |
|---|---|
| **The prefetch stays 16 writes ahead,** instead of covering a whole group, and loads every entry with a matching tag. A third of the pages have a false match. | The lookups fell by 9%, and the prefetch of keys rose by 2%. 32 writes were as good within the noise. |
| **A page's bound has a prefix of 16 bytes,** which is compared without a branch. | 2%, together with the additional loads above |
| **The index by target is updated beside the applier,** with the history's jobs. | 6% while a third of the writes create rules, and nothing in total CPU |
| **An evicted key is looked up only if it has a second record.** | 4% |
| **A counting filter of refusals** halves the buckets that a write reads. | 4% |
| **Effects come from slabs,** and a follower reuses its slab of updates. | 1%. The updates had been 12% of a follower's allocated bytes; the gain of their reuse was not timed. |
| **Owners' reports share a group commit every 40 ms.** Billing and full batches do not wait. | The record store's fsyncs fell from 108 to 117 a second to 27. |
| **A store aims at a collection every second,** not every four, and Pebble's cache has 24 MiB instead of 64. | Together with the last row, the 2.4 KiB above. A scarce CPU still gets the full headroom. |
| **Pebble compacts after six flushes** instead of two. | `peak` writes 6.3 to 7.3 MB/s on each member instead of 7.8. Runs of 20 s are too short for the steady state. |
| **Snapshots and Pebble's tables pause** while the CPU is scarce, since all members write them at the same time. | Not measured by itself |
| **A log is prefilled in writes of 32 KiB,** and not at all if its commits exceed 64 KiB. | With 16 to 64 KiB, a write and its fsync took 104 to 118 µs of CPU instead of 118 to 130. Commits that large did not occur in the verified runs. |
| **A link reuses its buffer of Raft messages.** | Not measured by itself. Encoding them and the log was 12% of the leader's allocated bytes. |
| **The checksum does not buffer the tables of keys.** | 470 to 300 ms with 600,000 chargers |

## What failed

- **The deferred index first had a data race.** Each reader of it finishes the open jobs, and the workers of a takeover did so at the same time. A store panicked in a run of `peak`. The test against serial application had
  too few rules for parallel workers. A mutex now orders them, and `TestTakeoverInTheGroupOfRuleWritesRunsEachJobOnce` has the case.
- **Prefetching a write's depot** cost 5% and saved as much, since it repeats the lookups.
- **Pages of 64 entries** took 9.1 and 9.4 s against 8.8 and 9.0, and 6 MiB more.
- **`write_bytes` in `/proc/PID/io` overstates the log.** It counts the whole folio of the page cache, which the prefill had made 512 KiB, for each fsync. A member that wrote 8 MB/s showed 45.
- **The api's write path is unchanged.** At 10,000 writes/s on a node, a write takes 27 µs, of which TLS and the kernel have 39%, JSON 11% and `http.ReadRequest` 9%. Nothing else that we could remove has over 3%.

## What stands in the way

**The applier is not partitioned, and 40% at 50,000 changes/s is not expected.** If the 14 µs of the separate machines fall like the benchmark's, it is 50% busy. If they fall like the leader's with 30,000 chargers, it is 63%.

| What remains of the applier in the benchmark | Share | In [the partition](store-density.md#what-stands-in-the-way) |
|---|---|---|
| Looking up rules and chargers, with the prefetch | 31% | Workers, before a barrier |
| Changing the rules | 13% | Workers |
| Ceiling writes | 16% | Workers |
| Idempotency keys | 9% | Workers, except the order of eviction |
| The owners' updates | 8% | Workers |
| Checks, clients and each entry's own steps | 23% | Serial |

Four workers would leave about 40% of the time, plus two barriers in each group, and use more CPU. That is an estimate: no prototype was run. Only work that no decision reads can move without a barrier, and that has now moved.

**With spare cores, a commit costs more than its changes.** Sending one follower its entries less often would save an estimated fifth of the stores' CPU. It was not built, since a pause of the other follower would then delay every commit.

**A large entry is still one step,** and `abuse` was not run again. Its audit entries could join the history's jobs, but the snapshot that such an entry causes would wait for them on the applier.

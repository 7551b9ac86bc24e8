# The store: the Raft library with our own node around it

## Problem

Every rule change and every increase of a limit waits for one commit, so the commit is the floor of
the convergence latency: the target is 15 ms at p99 for the whole path, on 5 cores for all roles.
An acknowledged write must also survive a node that returns with an old or empty disk.

## Options

Throwaway programs, before the product existed: three processes on one 32-core VM, one shared
virtual disk, fsync on, 150-byte changes, open loop. An `fdatasync` took 0.2 to 0.6 ms.

| Option | Load | Commit p50 / p99, ms | Cores |
|---|---|---|---|
| etcd 3.7.4 | 5,000/s, single puts | 2.4–2.9 / 5.5–10 | 3.8–4.1 |
| etcd 3.7.4 | 5,000/s batched, plus 5,000 target vectors/s of 1.5 KiB | 8–13 / 30–42 | 2.3–2.5 |
| etcd 3.7.4 | 50,000/s batched, no targets | 6.2–6.4 / 16 | 3.8–3.9 |
| raft 3.7.0, bare log | 5,000/s | 2.5–3.3 / 9–12 | 1.6–1.9 |
| the same, GOMAXPROCS=2 | 5,000/s | 1.6–2.0 / 2.6–3.1 | 2.3 |
| raft 3.7.0, bare log | 50,000/s | 3.8–4.6 / 10–13 | 1.9–2.1 |

The bare log had no snapshots and no client RPC. etcd's writes resumed 236 to 427 ms after a leader
was killed or paused, with a 25 ms heartbeat and a 250 ms election timeout.

etcd with the real load misses the latency target by itself. What decided, though, was correctness.
Commit a write on A and B while C is down, roll B's disk back, and stop A: B and C elect a leader, the
write is gone, and etcd's replicas diverged without an error. Barring B from voting saves the write,
and only the library allows that. See [store-recovery.md](store-recovery.md).

## Choice

`go.etcd.io/raft/v3` through `RawNode`, with etcd's `wal` package, in `internal/store/replica`.

- **No event loop.** One mutex guards the deterministic core, and the goroutine that has an input
  runs it. The library's `Node` would add a channel hop in and one out for every message.
- **Asynchronous storage.** The leader sends while it syncs, and a committed entry is applied while
  the next batch is being synced.
- **The disk paces batches.** Proposals wait while a write is in progress and then leave as one
  append, at most once in 1.6 ms (700 µs at first; see [wakeups.md](wakeups.md)). A proposal that finds the leader idle does not wait.
- **No commit notices.** The library follows each commit with an empty append to each follower, which
  answers it. Only the leader serves clients, so these are dropped, except one per heartbeat
  interval (they also detect loss) and during a membership change.
- **One WAL per snapshot.** `wal.ReadAll` skips records at or before its start index without
  applying their truncation, so entries that were overwritten can reappear after a snapshot. A new
  WAL for each snapshot has no such records. It is created in the background, and compaction is the
  removal of a directory.
- **Our own election timer.** The library's draws from a global random source, which defeats replay,
  and waits between one and two timeouts. Ours staggers voters by one heartbeat interval, and starts
  at once when the leader's stream breaks.

Only the prefill and the batch interval below were measured by themselves; the other gains are by
reasoning.

## Prefilling the WAL

The WAL reserves its segments with `fallocate`, so each `fdatasync` also has to mark extents as
written. Three concurrent writers of 4,000-byte appends on ext4, three rounds, the last on a busy disk:

| Space | `fdatasync` p50, ms | p99, ms |
|---|---|---|
| Reserved | 0.47, 0.38, 0.61 | 1.6, 1.8, 4.5 |
| Overwritten with zeros | 0.25, 0.25, 0.35 | 0.6, 0.8, 3.2 |

So the next WAL is filled with zeros in the background, as far as the last one grew. That doubles the
bytes written for the log. The first WAL after a start is not prefilled.

## Measured

`BenchmarkCommitLatency`: three replicas and the load generator in one process with GOMAXPROCS=6, TLS
and fsync on, 8 MiB snapshots, Poisson arrivals, from the scheduled time to the apply on the leader.
The 32-core VM and its disk were shared with other work, at a load average of 40 to 100, so tails
vary; every run is listed. Variants alternated. Cores are for all three replicas and the generator.

Prefilling by itself, at 7,000/s of 1,000 bytes for 8 s, with a snapshot in each run:

| WAL | p50, ms | p99, ms | Cores |
|---|---|---|---|
| Reserved | 1.41, 1.77, 1.41 | 8.8, 19.0, 5.4 | 2.6, 1.8, 2.7 |
| Prefilled | 1.09, 1.07, 1.06 | 9.6, 3.4, 2.8 | 2.3, 2.7, 2.8 |

The wrong guess was that the disk would pace batches well enough. A faster fsync only meant more and
smaller batches, at over half of the CPU budget of all roles. So batches now start at least 700 µs
apart; commit 0c3fa5a is the version without that. At 7,000/s of 150 bytes for 3 s:

| Least interval | p50, ms | p99, ms | Cores |
|---|---|---|---|
| None | 0.99, 0.95, 1.76 | 1.7, 1.6, 30.3 | 2.9, 2.7, 1.5 |
| **700 µs** | 1.40, 1.40, 1.58 | 2.8, 2.8, 7.2 | 1.4, 1.3, 1.4 |
| 1,200 µs | 1.92, 2.94, 2.47 | 3.5, 20.6, 7.2 | 1.1, 0.8, 1.0 |

700 µs trades about 1 ms at p99 for 1.4 cores. At 50,000/s it gave p50 2.5 to 3.8 ms and p99 27 to
48 ms on 1.5 cores, over six runs with a snapshot every 2 s. That tail is worse than the bare log's and
was not traced. Prefill and pacing do not cause it: alternating runs without both gave 77 to 196 ms.

`BenchmarkFailover`, 12 faults each, until the new leader has committed an entry:

| Fault | p50, ms | Maximum, ms |
|---|---|---|
| Graceful shutdown | 7 | 10 |
| Kill | 14 | 19 |
| Pause | 251 | 261 |

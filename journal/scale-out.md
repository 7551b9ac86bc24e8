# Ten times the fleet

The target is `peak --scale 10` (600,000 chargers, 50,000 changes/s) on 24 machines of 8 cores, with a
convergence p99 within 100 ms and CPU per grant within 1.5 times that of scale 1. **The CPU target is met, but convergence
is not met reliably.** With 24 GiB for each store's heap and a warm-up of 65 s, one run took 89 ms, and
[three repetitions](#repeating-run-410) took 316, 79 and 361 ms. With a smaller heap or a
3 s warm-up, three runs took 318 to 543 ms. The limit is the store leader's apply goroutine.

## Setup

Virtual machines with 32 GiB, joined by a tunnel with a round trip of 2 ms or more. Their speed differs by up to a
factor of two, and each lost between 0 and 3.5 cores to steal, changing within minutes. The tunnel cannot carry 40,000 charger
links on a machine ([separate-machines.md](separate-machines.md)). So each edge machine ran three gateways, three
simulators, an api node and a generator, and **charger links and REST requests used loopback**, with TLS. All links
to stores and controllers crossed the network. Three stores had a machine each.

Each column is one run at e784cce, with transparent huge pages, `--connections 1000`, and `GOMAXPROCS=4` for gateways, api
nodes and simulators.

| | Scale 1 | Scale 3 | Scale 10 |
|---|---|---|---|
| Seed | 412 | 411 | 410 |
| Warm-up, duration | 3 s, 30 s | 3 s, 30 s | 65 s, 125 s |
| Stores' collector | Default | Default | `GOGC=off GOMEMLIMIT=24GiB` |
| Controller and edge machines | 1, 2 | 2, 5 | 6, 15 |
| Verified depots | All | All | One in eight; P2 for all 9.5 million writes |
| Changes/s | 5,023 | 15,006 | 49,962 |
| Convergence p50, p99 | 22, 45 ms | 19, 47 ms | 26, 89 ms |
| Safety cut p99 | 32 ms | 31 ms | 60 ms |
| Plug-to-limit p99 | 34 ms | 41 ms | 75 ms |
| Clock error | 2.4 ms | 3.0 ms | 6.7 ms |
| Grants/s | 25,662 | 75,257 | 180,500, by the controllers' metrics |
| Cores: store, api, controller, gateway | 1.7, 1.1, 0.6, 2.2 | 2.6, 2.4, 3.3, 4.9 | 4.6, 8.1, 9.2, 16.9 |
| Server CPU per grant | 216 µs | 174 µs | 215 µs |
| Server memory, per charger | 2.1 GiB, 36 KiB | 5.9 GiB, 34 KiB | 79 GiB, 138 KiB; 60 GiB is the stores' |
| Violations, failed writes, expired leases | 0 | 0 | 0 |

The workload causes fewer grants as a run goes on. Over the first 20 s (run 405), scale 10 cost 153 µs per grant.

| Stage in run 410 | Time |
|---|---|
| Log write | Mean 1.3 ms |
| Proposal until applied | Mean 7.1 ms |
| Request inside the api node | Mean 16 ms |
| Scheduled send until the reply | p50 16 ms, p99 64 ms |
| Grant from controller to charger, above the fastest one | p50 3 ms, p99 19 ms |

The leader collected every 113 s, so the 125 s include one collection, in which a second's p99 reached 170 ms, and seven snapshots.

## Repeating run 410

Three consecutive runs at 2a1d87d with the settings of run 410, on one new set of 24 machines. The stores ran on the three that were
fastest in a short test, and the same machine led each time. One depot in eight was verified, and P2 for all 9.5 million writes of each run.
The latencies are those of the verified depots. A first attempt at 421 sent no load, because its stores were initialized with the wrong addresses.

| Seed | 421 | 422 | 423 |
|---|---|---|---|
| Changes/s | 49,997 | 49,983 | 49,989 |
| Convergence p50 | 33 ms | 24 ms | 38 ms |
| Convergence p99 | **316 ms, missed** | 79 ms | **361 ms, missed** |
| Safety cut p99 | 94 ms | 51 ms | 104 ms |
| Plug-to-limit p99 | 158 ms | 69 ms | 85 ms |
| Clock error | 5.4 ms | 5.3 ms | 6.5 ms |
| Grants/s, by the controllers' metrics | 183,000 | 187,400 | 180,000 |
| Server CPU per grant | 207 µs | 201 µs | 206 µs |
| Server memory, the stores' part | 88, 69 GiB | 88, 69 GiB | 88, 69 GiB |
| Violations, failed writes, expired leases | 0 | 0 | 0 |
| Steal on the leader | 0.7 cores | 0.1 cores | 0.8 cores |
| Routine proposal until applied, mean | 11.6 ms | 7.4 ms | 13.6 ms |
| Mark phase of the leader's one collection | 1.1 s | 1.1 s | 1.3 s |
| Worst p99 of a second during it | 717 ms | 157 ms | 668 ms |

One collection decides the p99: it affects 2 to 3 s of the 125 s, which is more than 1% of the changes. In runs 421 and 423, no second
outside it had a p99 as high as the whole run's. The leader lost 0.7 to 0.8 cores to steal in both misses, and at most 0.1 in runs 410 and 422.
So it probably lacked the headroom to absorb a mark, but four runs do not establish that.

Scale 10 has not been measured at this commit with the stores' default collector settings or without huge pages.

## The runs at scale 10

Runs without a convergence figure kept only metrics. Steal differs between runs, so the rows do not isolate each change.

| Seed | Change | Changes/s | Requests over 64 ms | Convergence p99 |
|---|---|---|---|---|
| 401 | a7db2c8, servers with defaults | 35,700; 82,461 writes failed | 89% | 10.2 s, which violates P4 |
| 402 | Routine window of 512 KiB, `GOGC=400`, writes batched for 3 to 4 ms | 49,900 | 13% | |
| 403 | Also huge pages, and 1,500 connections for each generator | 50,000 | 8% | |
| 404 | 8cd5fdb with that window and its own 1 ms batches; five threads for each store | 47,400; one generator missed the start | 8% | |
| 405 | 2755cff, eight threads | 49,975 | 12% | 320 ms |
| 407 | 89568fb, `GOGC=off GOMEMLIMIT=10GiB`, api batches 2 ms longer, five controllers, 90 s; the leader lost 1.4 cores to steal | 50,012 | 8% | 318 ms |
| 408 | b402efa, 10 GiB, 26 s with two faults | 49,842 | 2.4% | 64 ms outside the faults, which is too short to count |
| 409 | 24 GiB, 130 s | 49,990 | 19% | 543 ms |
| 410 | e784cce, a warm-up of 65 s | 49,962 | 0.9% | 89 ms |

Runs 401, 405 and 408 were verified whole, and 407, 409 and 410 for one depot in eight. None has another violation. Run 406 and a
first 407 sent no load, because their setup took longer than scheduled. From 405 on, the stores ran on the three machines that were fastest in
a short test.

**The routine window.** 128 KiB admit about 1,000 writes per commit, which took 34 ms in run 401. Entries of up to 16 KiB now have 512 KiB. Large
batches keep 128 KiB, so that `flip` puts no more work ahead of a safety write.

**Uneven generators.** They shared the writes by depot, so one of 15 sent 18% of them over 7% of the connections. Its median
in run 401 was 9.9 s, against 0.3 s for the least loaded. They now share them by rule id.

**Garbage collection on the leader.** Applying takes 0.6 cores in one goroutine, and the leader allocates 190 MB/s. During a mark of 0.3 to
1.1 s, commits take 60 to 150 ms instead of 8. Assists were small in most marks, so write barriers and cache misses probably saturate that
goroutine. With `GOGC=400` this happens every 8.5 s, and between collections and snapshots run 405 converged in 48 to 63 ms. Five threads, meant to leave
cores for the tunnel, doubled the marks. A large heap only makes them rarer.

**First use of memory.** Run 409 was slow for the 49 s until the leader's first collection, and then converged in about 60 ms in most seconds. Until then every
allocation touches new pages, which is probably expensive on these virtual machines. Touching the memory from another process beforehand did not
prevent it. The warm-up of run 410 covers that phase; a new leader may go through it again.

**Periodic collections on the edge.** In run 407, grants took up to 1 s to arrive about two minutes after the simulators started, when Go
forces a collection in every process that has had none. Simulators then ran with `GOGC=off GOMEMLIMIT=6GiB`. Runs 409 and 410 still have a peak
of 0.3 s at that age, probably from the gateways.

**Not tried.** Records without pointers, preparing more outside the apply goroutine, or one Raft group for each share of the depots.
Depots are independent except for fleet rules and batches, so the last would scale, at the price of one version order.

## Killing a machine

In run 408, a controller's machine with about 100,000 chargers lost power, and 11 s later the store leader's. Neither came back. The worst p99 of a
second's changes was 903 ms and 779 ms, and it was below 90 ms again after 2 s and 1 s. No write failed, no lease expired, and
the 38 million events have no violation.

## A topology of 600,000 chargers

One `PUT /v1/topology` of 49 MB got a 504 on every attempt, and leadership moved several times meanwhile. A write of over 200,000 chargers is
now refused. `PUT /v1/depots/{id}` for all 4,000 depots took 8 to 13 s with the default collector, and about 40 s with `GOGC=off`, in which
the leader allocated over 8 GB.

## Before the store's rework

At e83c34e and 5e774eb, scales 1 and 3 converged in 44 and 67 ms, at 273 and 235 µs per grant. Scale 10 saturated:

| Seed | Change | Changes/s | Convergence p99 | Safety cut p99 |
|---|---|---|---|---|
| 201 | e83c34e, default connections. One generator started 10 s late, by a mistake in the script | About 49,000, none refused | 145 to 353 ms in each of the first 9 s, then up to 2.3 s | Not kept |
| 205 | 5e774eb, `GOGC=400`, 1,500 connections for each generator | 39,245 | 9.6 s | 156 ms |
| 207 | Also `--save-cpu` on api nodes and controllers; a controller killed | 44,581 | 7.7 s | 344 ms |
| 208 | Also a routine window of 512 KiB instead of 128 KiB; a controller killed | 38,119 | 10.6 s | 694 ms |

The runs differ in the leader's machine too, so they do not isolate each change. The seconds are queueing
in the generators behind refused and slow routine writes. No safety write was refused.

**Bottleneck.** In run 201, applying entries took 71% of one core on the leader and 82% on a follower, all
in one goroutine. Garbage collection took another 0.6 to 0.9 cores, and a snapshot of 83 MB about every 10 s
took 1.4 s. In run 205, 578,000 of 829,000 log entries were controllers' writes. Controllers, gateways and api
nodes had idle cores, and their cost per grant does not grow. Leadership also moved in two of the four measured
intervals, after a log write took over 125 ms.

**Wrong guesses.** The snapshot's fsync looked like the cause of those slow writes, but it is already
synced every 512 KiB. The routine window admits about 1,000 writes per commit round, or 43,000/s at 23 ms,
which matched run 207 well. Yet four times the window gave no more throughput and tripled the median
safety cut, from 43 to 137 ms: the queue only moved into the log.

Runs 201 and 205 also reported P1 excesses of a few amperes within the clock error. Controllers now record
[receipts](verifier.md#receipts), and no later run has one.

# Ten times the fleet

The target is now `peak --scale 10` (600,000 chargers, 50,000 changes/s) on 16 machines of 8 cores, within 100 ms and 100 µs for each grant.
**The load is sustained, and both figures are missed:** 601, 305 and 393 ms, at about 183 µs. [On 16 machines](#on-16-machines) has those runs.

The earlier target, which all other sections concern, was the same load on 24 machines, with a
convergence p99 within 100 ms and CPU per grant within 1.5 times that of scale 1. With Go's default collector settings,
**the CPU target and the 40 KiB for each charger are met. Convergence was met in two of six runs:** 75, 81, 105, 112, 195 and 244 ms.
The store leader's garbage collection no longer decides the tail. The two worst runs had a leader that lost much of its CPU to steal,
and the two near misses had one controller with most of the hot depots.

## On 16 machines

One set of virtual machines like those [below](#setup), with roles given in the order in which they came: three stores, three controllers and ten edge machines.
An edge machine ran six gateways, six simulators, an api node and a generator. **Charger links and REST used loopback**, both with TLS, so each gateway had its own
`--failure-domain`, and there were ten api nodes where the guide asks for three. Edge processes had `GOMAXPROCS=4`, and generators their default connections.
Histories were on tmpfs. Each run had a new cluster, took 60 s and was verified whole. The same machine led in all five. `topology apply` of the fleet took 40 to 56 s.

| Seed | 9201 | 9202 | 9204 | 9205 | 9206 |
|---|---|---|---|---|---|
| Build | 5a0c5a9 | fd44a50 | 5e7c5d9 with the change of 16c8f96 | 53b6563 | 53b6563 |
| Transparent huge pages | `madvise` | `always` | `always` | `always` | `always` |
| Controller processes | 3 | 6 | 3 | 3 | 3 |
| Convergence p50, ms | 3,105 | 427 | 55 | 54 | 57 |
| Convergence p99, ms | 15,533 | 3,349 | **601** | **305** | **393** |
| Safety cut p99, ms | 6,055 | 1,684 | 158 | 146 | 152 |
| Write acknowledgement p99, ms | 5,606 | 2,796 | 497 | 254 | 322 |
| Steal on the leader, cores | 0.3 | 1.0 | 0.7 | 0.4 | 0.6 |
| Server CPU per grant, µs | 224 | 198 | **184** | **182** | **184** |
| Server memory per charger, KiB | 53 | 54 | 52 | 52 | 52 |
| Violations | P4, and 16 of P8 | P4 | 0 | 0 | 0 |
| Failed writes; expired leases, connecting included | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

Run 9203 does not count: one generator missed the start, which was scheduled too early. The P8 reports of run 9201 came while changes took 10 to 18 s, and the verifier allows
an owner's inputs an age of 5 s. That is the likely cause; the grants were not traced.

**Two goroutines were saturated.** In run 9201, each controller's session receiver used 0.85 to 0.98 cores while the machine had two or three idle ones. It applied every update, and also stepped the depots to save a hand-off.
Since 16c8f96 it steps them only while it waits more than it works, and uses 0.5 cores. The leader's applier used 0.92 cores, 0.16 of them for sending, which 5e7c5d9 leaves to another goroutine.
It then used 0.78. The two changes have no separate latencies. In run 9203, with only the first and nine tenths of the writes, most seconds had a p99 of 100 to 160 ms.

**What remains.** Most seconds have a p99 of 110 to 200 ms. The run's p99 comes from its first seconds, and from two bursts near 11 s and 36 s. Those coincide with steps in the leader's memory, so they are probably its snapshots.
An applier at 0.78 cores needs seconds to make up for any pause. Its profile is flat and dominated by lookups that probably miss the cache: rules and chargers by id, the audit trail, the cap history and depots' records.
It took 0.43 cores at dbfa5ac, on other machines. One Raft group is therefore at its limit here, and the next step is to take the audit trail and the cap history off that goroutine, or to shard.

Of the 38 server cores, gateways take 17, api nodes 8, controllers 8 and stores 4.6. Gateways alone cost 82 µs for each grant, with system calls as the largest part of their profile.

### Killing one of 16

The machines lost power and did not return. In run 9207 the store leader went first, at 21 s, and a controller at 46 s. The leader's loss took 1.3 and 1.1 s in the worst second.

| | 9207 at 53b6563 | 9207 with the change of 1201487 | 9208, the same build |
|---|---|---|---|
| Controller machines before the fault | 3 | 3 | 4, and nine edge machines |
| After the controller's loss | **No recovery** in 130 s | Recovery after about 55 s, long after the load | 1.9, 1.5, 0.7 and 0.2 s in the next four seconds |
| Expired leases | 602,107 | 35,349 | 0 |
| Violations | P4 | P4, and 206 of P8 | 0 |
| Failed writes | 0 | 0 | 0 |

**A takeover outlasted its timeouts.** Each new epoch sent its claim to each of 60 gateways, under the controller's write lock. With 100,000 chargers the update took over 3 s, so the stream's
timeout closed a sound stream, and the store gave all depots to the last controller. That one needed longer still, and the fleet alternated between the two even without load. Claims now share messages, and each moved depot restarts the
stream's timeout and the health check.

**Two controllers cannot carry this load.** With that fix both finished the takeover, but the one on the slower machine fell 5 s behind, and then missed a heartbeat. Nothing sheds routine writes for a controller that lags. The guide therefore asks for four.
The second run of 9207 repeats the first after the fix; 9208 is another layout, and no substitute for it.

Run 9208 took 90 s and lost only a controller, at 45 s. Outside that fault its p99 was 470 ms. Its clock error was 20 ms.

### Store memory

Run 9209, at 1201487 with four controllers, took 330 s. **It was not verified**; the generators report no failed write and the controllers no expired lease. Each store's median, summed over the three:

| Seconds | 0-55 | 55-110 | 110-165 | 165-220 | 220-275 | 275-330 |
|---|---|---|---|---|---|---|
| RSS, MiB | 3,151 | 3,825 | 4,074 | 4,229 | 4,391 | 4,545 |
| Live heap, MiB | 1,426 | 1,661 | 1,780 | 1,876 | 1,881 | 1,897 |
| Rules, thousands | 339 | 634 | 800 | 912 | 993 | 1,052 |

The live heap grew by 1% over the last 110 s, and the RSS by 7%. The workload was still adding rules, so a steady state is not shown.

## Setup

Virtual machines with 32 GiB, joined by a tunnel with a round trip of 2 ms or more. Their speed differs by up to a
factor of two, and each loses between 0 and 3.5 cores to steal, changing within minutes. The tunnel cannot carry 40,000 charger
links on a machine ([separate-machines.md](separate-machines.md)). So each edge machine ran three gateways, three
simulators, an api node and a generator, and **charger links and REST requests used loopback**, the former with TLS. All links
to stores and controllers crossed the network. Scale 10 has three store, six controller and 15 edge machines.

## With a pointer-free store

These runs are at dbfa5ac, [whose store keeps its records without pointers](state-machine.md), one after the other on one set of machines.
Each had a new cluster and the default warm-up of 3 s. **Every event of every depot was verified**, read-back included, and no run has a violation or a failed write.

No process had `GOGC` or `GOMEMLIMIT`. These settings are not defaults:

- `GOMAXPROCS=4` for gateways, api nodes and simulators, and `--connections 1000` for each generator.
- Transparent huge pages `always`; histories and the simulators' data on tmpfs.
- `GODEBUG=gctrace=1`, and a CPU profile of 10 s on each store and on one process of every other role.

The stores of 521 to 523 ran on the three machines that were fastest in a test of 3 s. Both misses there had the same leader, so its machine was
then swapped with an edge machine that had little steal. **That choice was made after seeing the results**, to test the cause.

| Seed | 521 | 522 | 523 | 531 | 532 | 533 |
|---|---|---|---|---|---|---|
| Duration | 60 s | 60 s | 60 s | 60 s | 60 s | 120 s |
| Changes/s | 50,005 | 50,000 | 49,934 | 49,983 | 49,983 | 50,012 |
| Convergence p50, ms | 35 | 30 | 56 | 30 | 36 | 36 |
| Convergence p99, ms | **244, missed** | 75 | **195, missed** | 81 | **105, missed** | **112, missed** |
| Safety cut p99, ms | 158 | 49 | 115 | 52 | 62 | 67 |
| Plug-to-limit p99, ms | 183 | 56 | 114 | 52 | 67 | 77 |
| Write acknowledgement p99, ms | 187 | 49 | 118 | 53 | 48 | 47 |
| Clock error, ms | 4.2 | 3.9 | 4.3 | 4.1 | 4.5 | 4.2 |
| Steal on the leader, cores | 1.7, then 0.5 | 0.1 | 0.9 | 0.3 | 0.3 | 0.2 |
| Routine proposal until applied, mean ms | 30, then 10 | 9.1 | 19 | 8.5 | 8.4 | 8.5 |
| Grants/s | 212,500 | 209,600 | 204,800 | 213,100 | 212,800 | 194,600 |
| Server CPU per grant, µs | 184 | 180 | 177 | 178 | 182 | 201 |
| Server memory per charger, KiB | 36.8 | 37.7 | 36.4 | 36.9 | 36.9 | 38.2 |
| Leases expired [while connecting](#expired-leases-while-connecting); none under load | 0 | 0 | 0 | 11 | 327 | 299 |
| Million events | 58 | 56 | 55 | 56 | 59 | 90 |

The smaller scales ran at the same time on disjoint machines of that set, for 60 s. No lease expired.

| | Scale 1 | Scale 1 | Scale 3 | Scale 10 |
|---|---|---|---|---|
| Seed | 527 | 528 | 526 | 522 |
| Store, controller and edge machines | 3, 1, 2 | 3, 1, 2 | 3, 2, 5 | 3, 6, 15 |
| Convergence p50, p99 | 16, 30 ms | 17, 37 ms | 22, 51 ms | 30, 75 ms |
| Safety cut p99 | 18 ms | 22 ms | 33 ms | 49 ms |
| Clock error | 3.1 ms | 3.3 ms | 4.0 ms | 3.9 ms |
| Cores: store, api, controller, gateway | 1.8, 0.9, 0.6, 1.8 | 1.8, 0.9, 1.3, 1.6 | 2.7, 2.7, 2.7, 5.7 | 4.6, 7.2, 10.0, 16.0 |
| Server CPU per grant | 224 µs | 241 µs | 203 µs | 180 µs |
| Server memory per charger | 35.5 KiB | 35.4 KiB | 32.9 KiB | 37.7 KiB |

Scale 10 costs 0.8 times as much per grant as scale 1, or 0.9 in the longer run, whose later seconds cause fewer grants. A store's memory still grew
between 60 s (0.7 GiB) and 120 s (0.9 GiB), so the steady state is not measured.

### Where the tail comes from

In run 532, a log write took 1.3 ms on average, a proposal until applied 8.4 ms, and a request inside the api node 17.5 ms.

**Not the leader's collections.** It allocates 210 MB/s and collects every 1.3 s. Most marks take 10 to 30 ms, against 1.1 s [before](#repeating-run-410).
The applier used 0.43 of the leader's 1.9 cores in a profile of run 510.

**Steal on the leader.** In run 521 the leader lost 1.4 to 2.0 cores, and a second's p99 was 108 to 393 ms. After 14 s it transferred its leadership, because
its log writes took 20 ms. Most later seconds took 50 to 65 ms. In run 523 the same machine led throughout. With another
leader, the acknowledgement p99 was 47 to 53 ms in four runs of four. The speed test did not predict steal: that machine won it. The rule that moves
the leadership looks only at log writes, so it did not act in run 523.

**One controller with the hot depots.** In runs 510 and 521 the controllers used 1.5 to 2.1 cores each. In the other five, one controller joined last, a few seconds after the
others or after a timeout, while the depots were being created. It then used 2.4 to 3.3 cores, and handled about 2.5 times as many `Status` messages as most others, with the same count of chargers.
`balanceLoads` weighs chargers and moves the first depots by id, and this workload's lowest ids are its hottest. A rolling restart probably does the same.
That controller collected every 1.7 s, with marks of up to 173 and 207 ms in runs 532 and 533. Of all machines' steal and all controllers' marks, its marks correlate best with a second's p99 there (r = 0.5).
Runs 522 and 531 met the target with the same imbalance, so it is not the only cause.

**Steal on the edge.** In run 532, the p99 of a grant's delivery, above the fastest, was 6 to 9 ms on a machine with 0.1 cores of steal, and 24 to 34 ms on two
with 1.1 and 1.3. A change that needs a cut and then an increase pays that twice.

**Snapshots.** The leader writes 100 MB every 15 s, in 1 to 2 s. In run 522, four of those five seconds had a p99 of 88 to 116 ms, against about 60 ms between them.

**First use of memory.** These machines return freed memory to their host within seconds. Its next use costs 4.5 ms for each MiB instead of 0.2 ms,
which is 9 ms for a huge page. That is why touching the memory beforehand never helped.

**Not tried.** Moving depots in an order that is independent of their ids, or by their rate of changes. Allocating less for each grant and `Status` in the
controller. Moving the leadership when proposals are slow. One Raft group for each share of the depots, which would scale at the price of one version order.

### Killing a machine

In run 524 (40 s), the busiest controller's machine lost power after 7 s, and the store leader's after 21 s. Neither came back.

| Fault | Convergence p99 of that second | The next | The third |
|---|---|---|---|
| A controller with 100,000 chargers | 1,079 ms | 603 ms | 102 ms |
| The store leader | 814 ms | 387 ms | 60 ms |

The slowest change took 1.4 s. Outside the faults the p99 was 156 ms; the first leader was the machine with much steal. No write failed, no lease expired, and
the 51 million events have no violation. The clock error was 11.7 ms. The same faults at b402efa (run 408) took 903 and 779 ms.

### Expired leases while connecting

All 40,000 chargers of an edge machine connect at once, with both ends of each handshake on its 8 cores. That usually took 20 to 35 s. On the slowest
machine of runs 531 to 533 it took 41 to 55 s. In run 532, about 145,000 handshakes failed there, and chargers that had a grant lost their connection and needed over 20 s for the next.
All expiries were on those machines and before the load. Whether a gateway alone on an overloaded machine does the same is not measured.

### Other runs

| Seed | Build | Result |
|---|---|---|
| 501 | e9af1ff, scale 1, stores of 2 cores; a controller and the leader lost power | A rehearsal: 84 ms outside the faults |
| 502, 503 | e9af1ff, scale 2 on 7 machines, for 40 and 130 s | 44 and 45 ms. Only 502 had `GOGC=off` for simulators, so they do not need it. |
| 510 | af3f87c, scale 10 | 94 ms with a clock error of 206 ms, **which does not count** |

In run 510 the simulator read its clock before its socket, and recorded a grant 42 ms too early. The verifier loosened all clock bounds to fit that. A
patched verifier without the outliers gave 71 ms for a quarter of the depots. e09c52f fixed the simulator.

## A topology of 600,000 chargers

One `PUT /v1/topology` of 49 MB got a 504 on every attempt, and leadership moved several times meanwhile. A write of over 200,000 chargers is
now refused. `PUT /v1/depots/{id}` for all 4,000 depots takes 9 to 17 s from 15 clients. In three of eight such setups, a controller missed its 400 ms timeout and rejoined.

## With a 24 GiB heap

Before the store's records lost their pointers, the leader's garbage collection decided the p99.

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

### Repeating run 410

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

### Runs 401 to 410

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

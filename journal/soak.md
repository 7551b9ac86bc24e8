# Memory and disk over 30 minutes

## Problem

Rules under new ids, idempotency keys, audit entries and the Raft log all accumulate with each write. Each has a
bound in the code, but a one-minute benchmark does not reach those bounds.

## Method

```sh
ampgrant bench --workload peak --duration 30m --short-lived-rules --seed 101 --data-dir soak --series 60s --json
```

Commit 6511336, 60,000 chargers, 5,000 changes/s. Each process was sampled every 30 s. The live heap is half of
`go_memstats_next_gc_bytes`. Up to five [chaos clusters](chaos.md) shared the CPUs and the disk, and tasks waited
for a CPU 19 to 45% of the time, so the latencies are not a benchmark.

A first attempt was stopped after 140 s. It overlapped a benchmark of 50,000 changes/s at raised priority, the load
average reached 165, and 416,468 of its 649,649 writes failed. Its history was not verified.

## Results

The run saved 8,996,373 changes with no failed write, no expired lease and no violation in 84.5 million events.
Utilization was 99.86%. Convergence had a p50 of 9.2 ms and a p99 of 639 ms. The p99 of single minutes was 117 to
1,353 ms beside five chaos clusters, and 10 to 90 ms afterwards. Only the first minute exceeded 1 s.

Medians in MiB, summed over a role's processes:

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| 3 stores, RSS | 1,114 | 1,305 | 1,338 | 1,384 | 1,448 | 1,499 |
| 3 stores, live heap | 444 | 498 | 517 | 509 | 572 | 583 |
| 2 controllers, RSS | 442 | 797 | 1,040 | 1,290 | 1,634 | 1,859 |
| 2 controllers, anonymous RSS | 216 | 236 | 248 | 248 | 252 | 252 |
| 2 controllers, live heap | 99 | 105 | 108 | 108 | 110 | 108 |
| 6 gateways, RSS | 1,323 | 1,358 | 1,366 | 1,366 | 1,367 | 1,367 |
| 6 gateways, live heap | 509 | 507 | 509 | 506 | 506 | 506 |
| 1 api, RSS | 68 | 65 | 68 | 63 | 67 | 64 |
| 1 api, live heap | 13 | 12 | 13 | 11 | 13 | 12 |
| Disk of each store, lowest sample | 122 | 151 | 151 | 151 | 151 | 151 |

Disk use, goroutines, open files and the heaps of gateways, controllers and the api are flat. One disk sample was
302 MiB, twice the usual size, as expected while a new snapshot and log exist beside the old ones.

## What grew

1. **The controllers' RSS**, by 60 MiB a minute. This looked like a leak, but it is the history file, which is
   memory-mapped. Without `--history-dir` there is no such file.
2. **The rule count**, to 77,900. The workload is slow to give a priority to the chargers of its coldest depots. Its
   bound is about 78,300: one rule for each charger, circuit and depot, and 5 s of short-lived caps.
3. **The stores' live heap**, by about 25 MiB each after minute 20, and their RSS by 15% from minute 5 to the end.
   Heap profiles attribute the step to the map in `idempotencyTable`, which went from 20 to 45 MiB with a constant
   500,000 keys. Go's map splits a table when it cannot prune enough tombstones, and never shrinks.

A bare map with a constant key count, one insert and one delete per step, reproduces the third:

| Complete replacements of all keys | 1 to 8 | 16 to 256 | 512 | 1,024 to 4,096 |
|---|---|---|---|---|
| Heap with 15,625 keys, KiB | 1,304 | 1,986 | 3,216 | 3,349 |

With 500,000 keys the first step also came between 8 and 16 replacements. One replacement takes 100 s at peak, so
this predicts one more step within 14 hours, and then none for at least four days. No real store has run that long.

Two maps that are filled and cleared in turn would need no deletes, but would hold twice the keys from the start.
Rebuilding the map would insert 500,000 keys on the path that applies writes. Neither was built. Since `b9f19b2` the
records, which already form a log, also form the chains of a hash table. A chain ends where the log has dropped its
records, so nothing is deleted, and the index takes a constant 7.6 MiB.

## After the fixes

The same command with seed 811, at 2a1d87d. The history file's resident part is now bounded too. The run saved 8,997,003
changes with no failed write, no expired lease and no violation in 96.8 million events. Medians in MiB, sampled every 15 s:

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| 3 stores, RSS | 626 | 673 | 670 | 682 | 667 | 668 |
| 3 stores, live heap | 285 | 301 | 309 | 309 | 305 | 306 |
| 2 controllers, RSS | 223 | 247 | 260 | 263 | 264 | 267 |
| 2 controllers, live heap | 94 | 103 | 106 | 107 | 106 | 106 |
| 6 gateways, RSS | 1,172 | 1,180 | 1,183 | 1,183 | 1,184 | 1,185 |
| 1 api, RSS | 97 | 99 | 100 | 99 | 98 | 96 |
| Disk of each store, lowest sample | 123 | 151 | 152 | 152 | 152 | 152 |

That ends at 37.8 KiB for each charger; the roles' highest samples add up to 41.0. Four chaos clusters, audits and the simulation
shared the machine for the first 25 minutes, in which a minute's convergence p99 was 24 to 530 ms. In the last five it was 12 to 26 ms.

## On separate machines

The same workload with seed 9101, at 5a0c5a9, on 19 virtual machines: three stores, two controllers, six gateways, two api nodes, and six with a simulator and a generator. Every link crossed
[the network](separate-machines.md#setup), and REST used TLS. The history was verified in two shards, which cover all depots. It has 8,998,028 writes, none failed, no expired lease and no violation in 108.6 million events.
Convergence had a p50 of 20 and 22 ms and a p99 of 49 and 51 ms in the two shards, and 70 ms in the worst minute. The clock error was 9 ms. Medians in MiB, sampled every 15 s:

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| 3 stores, RSS | 1,108 | 1,402 | 1,424 | 1,450 | 1,453 | 1,474 |
| 3 stores, live heap | 484 | 582 | 593 | 613 | 610 | 612 |
| 2 controllers, RSS | 426 | 446 | 454 | 456 | 457 | 459 |
| 6 gateways, RSS | 1,660 | 1,723 | 1,724 | 1,726 | 1,728 | 1,729 |
| 2 api nodes, RSS | 122 | 122 | 123 | 123 | 124 | 124 |
| Rules, thousands | 55 | 70 | 73 | 74 | 74 | 74 |

The stores' live heap has stopped growing by minute 15, with the rule count. Their RSS still rose by 1.7% after that. It is over twice that of the previous run, and the total of 65 KiB for each charger is above the target of 50.

### Chaos beside it

`ampgrant chaos --duration 30m` at its default scale, each alone on a machine of 8 cores.

| Seed, build | Protocol | Faults | Result |
|---|---|---|---|
| 9320, 5a0c5a9 | `mixed` | 152 | No promise violated in 12.3 million events, and no failed write. **One failed expectation**, see below. |
| 9319, 5a0c5a9 | Native | 73 | Aborted after 12 minutes, with no violation until then. |
| 9319, 5e7c5d9 with the change of 16c8f96 | Native | 186 | No promise violated in 12.4 million events. **Two failed expectations**, see below. 477 writes found no free connection during `old-disk-election`. |

In a rolling restart of run 9320, 24 limits changed in idle depots. The example is an OCPP charger, lowered 2 s after the second gateway was terminated, which was 1.6 s after the first. The cause was not established.

The aborted run restarted an api node whose port had been taken. The local cluster expects ephemeral ports to start at 32768, and that machine's start at 16384. The repetition had `--base-port 9000`.
It missed `converges_within_1s` twice, and neither is fixed:

- A rolling restart took 2.3 s. Its log shows a leader that tried for 0.9 s to transfer to a store that had just restarted and had not applied its log. The two gateways also restarted 1.6 s apart. Which of the two decided the figure is not known.
- A paused controller took 1.1 s. It timed out only after 1 s, probably because the partition 3 s earlier had raised its adaptive timeout.

## Reads under load

These figures are from the first run.

Two headless Chromium windows showed the fleet and the hottest depot for five minutes. All 578 requests succeeded.

| Minutes | Dashboard | Convergence p99 of each minute, ms |
|---|---|---|
| 15-20 | Closed | 13, 19, 10, 19, 25 |
| 20-25 | Open | 15, 10, 11, 16, 27 |
| 25-30 | Closed | 38, 67, 45, 16, 27 |

No effect is visible. Other load on the machine rose in the last five minutes.

| Median / maximum of ten, ms, with process start | Minute 1, five chaos clusters | Minute 28, two |
|---|---|---|
| `ampgrant status` | 83 / 298 | 35 / 38 |
| `ampgrant status DEPOT`, 300 chargers | 96 / 198 | 45 / 55 |
| `ampgrant explain` | 38 / 95 | 25 / 37 |
| `GET /v1/depots` | 32 / 79 | 19 / 22 |
| `GET /v1/depots/ID/status` | 29 / 50 | 23 / 39 |
| `GET /v1/cluster` | 29 / 86 | 18 / 20 |

On three empty clusters, `topology apply` of the 60,000 chargers took 1.74, 1.79 and 1.88 s.

## With the record store

`peak --scale 0.25 --duration 30m --short-lived-rules --seed 470001` ran at aaa891f1, with 15,000 chargers on a saturated machine, where every server keeps its largest heap headroom.
It saved 2,250,593 changes with no failed write, no expired lease and no violation, and its convergence p99 was 42 ms. Resident MiB, summed over a role's processes:

| Minute | 3 | 6 | 12 | 18 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|
| Stores | 547 | 678 | 893 | 937 | 974 | 980 | 984 |
| Controllers | 266 | 279 | 280 | 286 | 280 | 286 | 287 |
| Gateways | 278 | 299 | 293 | 288 | 290 | 301 | 301 |
| Api | 91 | 91 | 91 | 91 | 91 | 91 | 91 |

Only the stores grow, by 146 MiB each, and by 1 MiB each in the last three minutes. The idempotency keys reach their limit after eight minutes at this rate, and are probably most of it.
If that growth does not depend on the fleet's size, it adds 7.5 KiB a charger at 60,000. That was not measured.

## With sites, OCPP and billing

The independent test of the operator's tools, run by a model, loaded 3910687e for 30 minutes on four shared cores: 28 depots, 3 site nodes, a CSMS, totals, meters, departures, edits and event streams.

| MiB | Minutes 0 to 5 | 5 to 10 | 25 to 30 |
|---|---|---|---|
| The leading store: RSS, lowest heap | 129, 26 | 166, 50 | 202, 74 |
| A follower: RSS, lowest heap | 110, 20 | 138, 37 | 132, 40 |
| A controller, a gateway, an api node, a site: RSS | 57, 54, 62, 59 | 61, 57, 67, 63 | 60, 58, 63, 62 |

Goroutines, open files and metric series had no trend. The leader's heap was still rising, by 1.3 MB of Raft entries a minute, whose bound is 40 MiB.
The run does not show that bound. In another, with 540,000 writes in 34 s, that heap moved between 59 and 104 MiB without a trend.

Ratings, leases, 47,173 acknowledged writes, the audit trail and 40,666 billing messages passed their checks. The checker timed out before events, statuses and the history.
It flagged 19 sessions, of which the four that were read overlap a charger's injected outage.

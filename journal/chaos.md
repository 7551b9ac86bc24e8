# Injecting faults into real processes

## Problem

The deterministic simulation covers the core, but not gRPC streams, the log on disk, timeouts or process
start. `ampgrant chaos` must break those under load, with no switch in the servers and, where possible,
without root.

## Design

| Need | Chosen | Not built, and why |
|---|---|---|
| Partitions | A TCP proxy in front of each store and controller, which holds data back by source address | Network namespaces need root. Closing connections is too easy: the peer learns of the fault at once. |
| Charger links | The simulators' own loss and delay | Proxying 60,000 connections needs 120,000 files in one process. |
| Full disk | `RLIMIT_FSIZE` through `prlimit` | A small tmpfs needs root. The price is EFBIG instead of ENOSPC. |
| Slow disk | A loop device per store, frozen with `FIFREEZE` | A cgroup limit on a shared file system can stall every other writer through its journal. |
| "A takeover changes no limit" | Six depots that get no event, beside the loaded ones | Under load a limit change cannot be attributed; without load the check is too easy. |

## What it found

1. **A controller cut off from all gateways, but not from the store, kept its depots.** In the first
   `relay-partition`, 523 leases expired. The store saw a live controller, and the gateways had no other
   owner to go to. gRPC keepalives take 15 s, and the first lease expired after 17 s. Now gateways send
   an empty uplink every second, and a controller that hears none for 3 s drains until one arrives.
   The same fault then cost a convergence of 2.9 s at worst and no lease (commit 4dd773e).
2. **After a store outage, an increase passed for a cut (P1).** The ledger expires leases only by a
   confirmation (S6), so during the outage it still counted limits that had long fallen back. A grant of
   7 A to a charger at 6 A then needed no headroom, and raised a depot to 322 A under a cap that had been
   lowered to 184 A. Ratings were never at risk. Now a Status that reports the fallback under the
   reservation's own epoch and sequence shrinks it, as an acknowledged cut does (commit 1582186).
   The test of S6 had asserted that such a charger stays reserved; it now asserts that for a silent one.
3. **A false P1 alarm in the verifier**, on cellular links. Three grants arrived within one microsecond,
   and the verifier matched the second Status to the third state (commit a7f3004).
4. **A rolling restart on cellular links cut idle chargers by 1 A**, in one of 771 faults at 2a1d87d (seed 823). A
   gateway closed connections 100 ms after a takeover, before their fences were answered. Those chargers became
   fixed loads at their ceilings, slack included. They now stay responsive until the fence is overdue (commit 588d4c7).
   `--scenario rolling-restart --network cellular --seed 825` changed limits in 83 of 106 restarts before, and in none of
   107 after. The price: a cap that is lowered in that second cuts the others for such a charger up to 1.1 s later.

Wrong guesses in the harness itself:

- "Recovered" first meant that a whole depot is at its targets at one instant. The hottest depot on
  cellular links never is, which showed as recoveries of 15 to 27 s. It is now judged per charger.
- The generator's backlog from an outage ran on into the healthy interval and failed P4 (p99 1,652 ms).
  Recovery now includes that backlog.
- With 500 connections at scale 1, acknowledgements slower than 100 ms made the generator the
  bottleneck, and it dropped 14,089 writes unsent (seed 41). Chaos now opens up to 2,048.

## Figures

**786 faults** of all 26 kinds at commit 588d4c7, with no violation. The four runs shared a machine.

```sh
ampgrant chaos --seed 821 --scale 0.01 --rate 300 --duration 1500s
```

| Seed | Further flags | Faults | p99 between faults |
|---|---|---|---|
| 821 | | 230 | 17 ms |
| 822 | `--stores 5` | 181 | 20 ms |
| 823 | `--network cellular` | 189 | 318 ms |
| 824 | `--controllers 3 --gateways 3` | 186 | 19 ms |

| Check | Evaluations |
|---|---|
| P1: ratings, raising grants, enforced caps | 6,414,920; 1,553,311; 105,091 |
| P2: acknowledged writes read back; linearizability | 1,772,278; 2,180,835 |
| P3: grant order; rule version order | 4,474,278; 4,002,352 |
| P4: every change converges; p99 between faults | 368,615; 25,419 |
| P5: fallback by the end of the lease | 4,463,448 |
| No failed write and no lease expiry outside outages | 714 faults |
| No limit change in a takeover or a restart | 104 faults |
| A write without a majority gets an error within 5 s | 362 |
| All at fallbacks within 30 s | 7 outages |

The slowest recovery took 5.2 s. A rolling restart with 60,000 chargers (seed 826) passed too, as did a million
simulated schedules, and the simulation caught all 30 mutations.

### An earlier round on small fleets

**769 faults** of all 26 kinds, each at least five times, at commit 6511336. Every run is listed.

```sh
ampgrant chaos --seed 201 --scale 0.01 --rate 300 --duration 1000s   # 778s from seed 206
```

| Seed | Further flags | Faults | Violations | p99 between faults |
|---|---|---|---|---|
| 201 | | 111 | 0 | 173 ms |
| 202 | `--stores 5` | 114 | 0 | 165 ms |
| 203 | `--network cellular` | 101 | 0 | 295 ms |
| 204 | `--controllers 3 --gateways 3` | 131 | 0 | 178 ms |
| 205 | | 104 | 0 | 145 ms |
| 206 | | 102 | 0 | 13 ms |
| 207 | `--network cellular` | 106 | 0 | 301 ms |

| Check | Evaluations | Violations |
|---|---|---|
| P1: ratings, raising grants, enforced caps | 7,534,412; 1,807,382; 127,054 | 0 |
| P2: acknowledged writes read back; linearizability | 1,956,631; 2,396,819 | 0 |
| P3: grant order; rule version order | 5,151,654; 4,713,845 | 0 |
| P4: every change converges; p99 between faults | 413,782; 26,710 | 0 |
| P5: fallback by the end of the lease | 5,133,487 | 0 |
| No failed write and no lease expiry outside outages | 713 faults | 0 |
| No limit change in a takeover or a restart | 116 faults | 0 |
| A write without a majority gets an error within 5 s | 292 | 0 |
| All at fallbacks within 30 s | 6 outages | 0 |
| Recovers by itself, no crash | 769 faults | 0 |

The slowest recovery took 6.3 s. All runs shared the machine with the [soak test](soak.md). Seeds 201 to 205 ran
together, and their first three minutes also overlapped other full-size benchmarks, at a load average of up to 165.
Seeds 206 and 207 ran later as a pair; the step from 145-178 ms to 13 ms shows how much the p99 depends on the
machine. Faults follow each other closely, so only 6% of the changes count for that p99.

### The first rounds

These runs shared a 32-core machine with other full-size benchmarks, some at raised priority; the load
average was 35 to 340. Latencies here say nothing about the system's speed.

**581 faults** of all 26 kinds, seeds 51 to 61, at commits d1f194a and a7f4fbe:

```sh
ampgrant chaos --seed 51 --scale 0.01 --rate 300 --duration 420s   # 440s from seed 56
# seeds 54, 60: --stores 5;  55, 61: --network cellular;  56: --controllers 3 --gateways 3
```

| Check | Evaluations | Violations |
|---|---|---|
| P1: ratings, raising grants, enforced caps | 4,901,216; 1,189,917; 79,187 | 0 |
| P2: acknowledged writes read back; linearizability | 1,424,890; 1,713,006 | 0 |
| P3: grant order; rule version order | 3,625,080; 3,200,260 | 0 |
| P4: every change converges | 302,327 | 0 |
| P4: p99 under 1 s between faults | 11 runs | **2** |
| P5: fallback by the end of the lease | 3,597,768 | 0 |
| No failed write and no lease expiry outside outages | 531 faults | 0 |
| No limit change in a takeover or a restart | 92 faults | 0 |
| A write without a majority gets an error within 5 s | 315 | 0 |
| All at fallbacks within 30 s | 7 outages | 0 |
| Recovers by itself, no crash | 581 faults | 0 |

The median recovery of each kind was between 0.06 and 2.2 s, and the slowest was 9.6 s.

The two misses of P4 are seeds 52 (1,131 ms) and 61 (2,076 ms); the other nine were between 296 and 943 ms.
Both point to the machine. Seed 61's slow changes fall in the same two moments as slow recoveries of
independent clusters beside it. In three of four slow intervals examined for seed 52, the generator's own
sends were 28 to 70 ms late, against under 1 ms normally. An earlier round of 294 faults, at a load average
of 340, also missed only P4, in 2 of 12 runs.

**At 60,000 chargers and 5,000 changes/s** (commit 9f95da5):

| Run | Result |
|---|---|
| `mix`, seed 42, 9 faults | No violation. Recoveries of 0.6 to 1.8 s; p99 between faults 65 ms. |
| `majority-loss`, seed 43 | No violation. Recovered in 3.2 s. |
| `rolling-restart`, seed 44 | **46 leases expired.** |
| The same again | No expiry and no limit change, but **P4 failed**: the history ended with 1,533 chargers behind. |

During both rolling restarts, tasks waited for a CPU 50 to 59% of the time. In the first, a charger that
was traced was moved by three gateway restarts in a row, and waited 2 to 4 s after each connect for its
first frame. Meanwhile its owner granted from an anchor 13 s old, which suggests that its confirmations
lagged that far. In the second, grants took over a second to reach the chargers in the last seconds.
P1, P2, P3 and P5 held in both. Starvation is the likely cause, but that is not proven: repeat this scenario
on an idle machine.

## The load generator

Against a mock server in the same process, 3 s each:

| Rate | Sender lag p50 / p99 | Cores, with the mock server |
|---|---|---|
| 5,000/s | 0.15 / 0.25 ms | 1.1 |
| 50,000/s, 32 threads | 0.12 / 0.92 ms | 8.2 |
| 50,000/s, `GOMAXPROCS=8` | 0.12 / 0.48 ms | 5.0 |
| 50,000/s, `GOMAXPROCS=4` | 5.3 / 29 ms | 3.7 |

## The rolling restart, repeated

`chaos --scenario rolling-restart --scale 1 --seed 44 --duration 1s` passed at `b6d1221` with no other benchmark
running: no expired lease, no changed limit in the idle depots, no failed write and no violation.

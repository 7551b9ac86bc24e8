# CPU at peak: the cost is waking threads

## Problem

`baseline` met the latency targets of `peak` at once, but used 13.1 to 13.3 cores against a target of 5. Its
profiles had no hot function of ours. System calls took 21 to 37% in each role, and the scheduler's search for
work and its `futex` calls another 20 to 30%. The first hint came from an accident: on a starved machine the
same load took 5.4 cores, because every wakeup found a large batch.

## Roofline

The unit costs are estimated from profiles on the 32-core virtual machine. The rates are those of `peak` early in a run.

| Stage | Floor | At `peak` |
|---|---|---|
| HTTP request | 90 µs for a bare `net/http` handler | 5,000/s: 0.45 cores |
| Commit | One `fdatasync` (0.2 to 0.6 ms) and a round trip; about 16 µs to apply a write on each of three nodes | 900 rounds/s and 5,000 writes/s: about 0.9 cores |
| Stream between nodes | About 50 µs of CPU for each gRPC message, both ends together, whatever its size | 12 relay streams at 900 rounds/s, both ways: 1.1 cores |
| Allocation | 13 µs for a depot ([allocation.md](allocation.md)) | 4,000/s: 0.05 cores |
| Frame to a charger and its answer | 25 to 30 µs ([gateway-io.md](gateway-io.md)) | 35,000/s with heartbeats: 1.0 cores |
| Handshake | 210 µs resumed, 370 µs full ([tls-resumption.md](tls-resumption.md)) | None |

That sums to 3.5 cores before any thread is woken. Each gRPC message passes through two goroutines on each side,
and with idle processors Go wakes another thread for each handover. So 5 cores needs nearly all of those
wakeups gone.

A change's median latency, from the differences between the figures of one run (5.4 ms in all, at `baseline`):

| Stage | ms |
|---|---|
| Generator, HTTP, api, group commit, reply | 2.7 |
| Change stream, allocation, relay, cut in force | 0.8 more |
| Acknowledgement, ceiling commit, increase in force | 1.9 more; 1.2 with slack |

## First attempts

Runs of 10 or 12 s on an otherwise idle machine, three of each, in two sessions of alternating runs. A row
includes the rows above it, unless it starts with "or".

| Change | Cores | Convergence p99, ms | Kept |
|---|---|---|---|
| `baseline` | 13.1 to 13.3 | 10.1 to 11.7 | |
| Gateway event loop (`2fa17aa`) and group commits 700 µs apart (`e8d7ea6`); the journal entries of both give their own gains | 11.0 to 11.7 | 10.6 to 12.2 | Yes |
| [Ceilings with slack](ceilings.md) | 10.9 to 11.7 | 8.0 to 9.0 | Yes |
| or: the api also waits 1 ms between batches | 10.2 to 11.2 | 8.9 to 10.3 | No |
| or: two processors for each node | 9.2 to 9.8 | 9.9 to 10.7 | No |
| or: one processor, but two for stores | 7.3 to 7.7 | 12.7 to 23.0 | No |
| Raw socket calls (`cda2de9`), deferred acknowledgements (`813185f`) and a faster allocator | 8.6 to 9.3 | 9.8 to 14.4 | Yes |
| or: also wait 1 ms between batches in the api, the controllers and the gateways' readers, and 1.5 ms between commits | 7.1 to 7.5 | 13.0 to 20.9 | With `--save-cpu` |
| or: also a governor (below), and the waits in the api only | 5.3 to 5.4 | 14.4 to 21.1 | |
| or: the governor and all the waits | 4.6 to 4.8 | 15.4 to 18.1 | With `--save-cpu` |

That left two modes, and each missed a target. The default gave a convergence p99 of 8.6 ms and a safety cut p99 of
7.3 ms on 8.3 cores; `--save-cpu` gave 14.3 ms, 10.8 ms and 4.2 cores. Commit `175e2b6` has both.

## The governor

With `GOMAXPROCS=1` nothing is handed between threads, and a node needs about 60% of the CPU. But the collector then runs
in 10 ms slices, which gave maxima of 75 ms, and a flip or a storm needs all processors. The governor keeps one
processor, except in these cases:

| All processors | Why |
|---|---|
| During a collection, which the governor starts just before the runtime would; a snapshot; a unary call | Each would take time slices from the streams. |
| For 250 ms after a large message, request or batch | Sampling notices a burst after 10 to 20 ms, in each of a flip's four stages. |
| For 50 ms after 10 ms at more than 0.95 cores | One processor is saturated. |
| For 50 ms after a scheduling delay of 4 ms | On a busy host, a saturated process never gets 0.95 cores. |
| While the moving average exceeds 1.1 cores | One processor would be saturated again at once. |

## Where to wait

`peak` for 10 s with the governor, one run each on one seed. The columns are the least intervals between batches.

| Api, routine | Controller's writes | Group commits | Controller to gateway, routine | Convergence p99 | Safety cut p99 | Cores |
|---|---|---|---|---|---|---|
| 2.5 ms | 2 ms | 0.7 ms | | 14.2 ms | 7.4 ms | 5.24 |
| 2.5 ms | 2 ms | 0.7 ms | 1 ms | 16.6 ms | 9.5 ms | 5.42, under `perf` |
| 1.5 ms | 1 ms | 1.2 ms | | 11.7 ms | 8.2 ms | 5.30 |
| **1 ms** | **1 ms** | **1.6 ms** | | 12.0 ms | 7.9 ms | 4.76 |

The guess was that only routine work should wait. But 500 safety writes a second and the controllers' writes kept the
store at 1,000 group commits a second, and each costs about 2 ms of CPU on the three nodes together. Spacing all commits
gives 560 a second and costs a safety cut about 1 ms at the median. Spacing the controller's messages to gateways
changed the CPU of neither role.

On an idle machine that left safety cuts at 10.3 to 10.7 ms, so a safety write now ends the wait. Three alternating
runs of 12 s each there, where the host took up to 0.7 cores:

| Group commits | Safety cut p50, ms | Safety cut p99, ms | Convergence p99, ms | Cores |
|---|---|---|---|---|
| 1.0 ms apart | 4.9, 5.3, 5.3 | 8.6, 9.9, 11.4 | 13.8, 15.7, 16.0 | 5.0, 5.3, 5.5 |
| 1.6 ms apart | 5.2, 5.4, 5.8 | 9.5, 10.0, 10.3 | 14.3, 15.3, 16.2 | 4.7, 4.9, 5.1 |
| **1.6 ms, or at once for a safety write** | 4.2, 4.8, 4.8 | 8.8, 11.3, 11.4 | 13.9, 15.4, 16.1 | 4.6, 5.1, 5.1 |
| 2.4 ms, or at once for a safety write | 4.6, 4.7, 5.0 | 8.9, 9.4, 9.7 | 15.1, 16.0, 16.4 | 4.7, 4.7, 4.7 |

A run this short has about 250 cuts, so we chose by their median, which gains 0.6 to 1 ms at no cost in CPU. The first seconds of
`peak` are also its heaviest, which is why these figures are above those of 60 s runs.

## Each change by itself

A temporary build reverted one change at a time, a different one in each second of a 56 s run of `peak`, so every variant
alternated with the complete design five times in a run. Each cell gives three runs, with different seeds and orders, as the
median difference that the revert makes. The complete design used 3.99, 4.23 and 4.42 cores, with a convergence p50 of 6.0,
6.1 and 6.2 ms. The noise is about 0.15 cores and 0.3 ms.

| Reverted | Cores | Mostly in | Convergence p50, ms |
|---|---|---|---|
| The governor | +2.66, +2.85, +2.32 | All roles | -0.3, -0.3, -0.5 |
| Raw socket calls under gRPC and HTTP (`cda2de9`) | +1.63, +1.77, +1.75 | Gateways, +0.9 to 1.1 | +0.1, +0.4, +0.2 |
| Group commits 1.6 ms apart, instead of 0.7 | +1.26, +1.23, +1.17 | Stores, +0.8 to 1.1 | -1.4, -1.4, -1.7 |
| The gateway's one-shot notifier ([gateway-io.md](gateway-io.md)) | +0.24, +0.38, +0.21 | Gateways, +0.19 to 0.31 | -0.4, 0.0, -0.4 |
| Routine batches 1 ms apart in the api | +0.22, +0.55, +0.13 | Stores, +0.04 to 0.28 | -0.8, -0.2, -0.5 |
| Deferred acknowledgements (`813185f`) | +0.28, +0.28, +0.11 | Gateways and controllers, +0.12 to 0.19 | +0.1, 0.0, -0.1 |
| A gateway's reads 0.5 ms apart | +0.20, +0.24, +0.13 | Gateways, +0.13 to 0.26 | -0.4, -0.3, -0.6 |
| A controller's writes 1 ms apart | +0.22, +0.25, +0.02 | Within the noise; kept for large fleets | +0.1, 0.0, -0.1 |
| The faster allocator (`7e1a50b`) | +0.23, +0.06, +0.04 | Controllers, +0.02 to 0.09 | +0.2, +0.3, +0.2 |

The api's 48 MiB of heap ballast cannot be switched within a run. It took the api from 3.6 collections a second to 0.6;
its effect on CPU and latency was not measured by itself. Nor were the governor's rules measured one by one.

## Result

The design is the default. Other work shared the machine, and the host took up to 1.4
cores from it. "Before" is `12eef89` and "after" is `89568fb`; a few changes to the store also lie between them.
Figures are p99, each from one run.

| Workload | Figure | Before | After |
|---|---|---|---|
| `peak`, 60 s | Convergence, ms | | 12.5, 13.3, 13.3 |
| | Safety cut, ms | | 7.8, 9.5, 8.7 |
| | Cores | | 4.63, 4.56, 4.23 |
| | KiB for each charger | | 35.7, 35.1, 35.2 |
| `peak --rate 50000`, 8 s | Convergence, safety cut, ms | 76, 61 | 46, 34 |
| `flip`, 46 s | Convergence, safety cut, ms | 269, 29 | 223, 26 |
| `storm`, 12 s | Recovery, ms | 1,586 | 1,265; 1,530 at `abe67c2` |
| `hub`, 10 s | Plug to limit, ms | | 7.9 |
| `failover`, 42 s | Convergence, ms | | 314 |

The price is 3 to 4 ms of convergence at p99. The margins depend on the host: in one 10 s run in which the unchanged
simulators needed 29% more CPU than in the run before, the servers took 5.46 cores instead of 4.27.

## Wrong guesses

- **Too many grants.** `peak` sends 22,000 changed limits a second at first, not the 12,000 that the design's
  simulation gave, and we suspected partial increases. Counting showed that 5% were partial and none were
  resends. The rest were real changes of target, and they decline as priorities accumulate.
- **CPU use alone tells when to use all processors.** The first governor returned to one processor below 1.8 cores. At
  50,000 changes/s most nodes need 1.5, and convergence took 957 ms against 109 without it; 5 cores of other work ran
  beside the first run only. With the moving average, two runs gave 114 and 44 ms. A fleet-wide flip then still took
  296 ms at p50 against 159. Using the gateway's queue length instead of its messages' size, the 250 ms and the
  scheduling delay together removed that difference.
- **A fixed resend delay is harmless.** On a starved machine, resends after 100 ms were 48,000 of 55,000 grants a
  second and kept it starved: a cellular run reached a p99 of 10 s. The delay now follows each depot's round trip.
- **Measuring on a shared machine at a raised priority.** It gave usable CPU figures and useless tails, and it
  starved the fault tests that ran beside it, which is the likely cause of their misses of P4.

## Targets that this trade affects

The spacing adds 3 to 4 ms to every path. That is small beside [the tails of cellular links](cellular.md).

Half of etcd's p99, which is 2.6 to 4.5 ms, is out of reach in either mode. One commit with its HTTP request took 2.7 ms at the median without the spacing,
before any grant was sent. At `dbfa5ac`, with 100 changes/s and 1,200 chargers, the write alone took 5.1 to 5.4 ms at p99 and the whole path 7.7 to 8.6 ms.
etcd's path is one commit and one stream. Ours adds HTTP before the same commit, two more hops to the charger, and a round trip before an increase.

The governor, the ballast and the api's timer have since been removed; see [hot-path.md](hot-path.md).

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

## What we tried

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

We did not separate the three changes of the seventh row on an idle machine. Raw socket calls alone took 19% off
a gateway in its own benchmark, and the allocator's share fell by about 0.2 cores.

**The governor.** With `GOMAXPROCS=1` nothing is handed between threads, and a node needs half the CPU. But the
collector then runs in 10 ms slices, which gave maxima of 75 ms, and a flip or a storm needs all processors. The
governor keeps one processor while the process uses less than 0.95 cores, switches to all for 50 ms otherwise,
and runs each collection itself, with all processors, just before the runtime would start one. In steady state
the nodes spent 0 to 18% of the time in parallel.

## Choice

The default favours latency, because convergence is the main number and the governor leaves it no slack: on a
machine with other work, its p99 was 29 ms in both runs, where the default's ranged from 11 to 21. The idle-thread overhead also
shrinks by itself as load grows, so it does not limit how many chargers a machine serves. `--save-cpu` is there
for deployments with cellular chargers, where 5 ms is lost in a 300 ms path.

The default therefore misses the CPU target. The next step would be to replace gRPC on the relay streams with
frames written by the goroutine that has them, which removes four of the handovers in each round trip. By the
table above it could save at most about 2 cores, which is not enough by itself.

## Wrong guesses

- **Too many grants.** `peak` sends 22,000 changed limits a second at first, not the 12,000 that the design's
  simulation gave, and we suspected partial increases. Counting showed that 5% were partial and none were
  resends. The rest were real changes of target, and they decline as priorities accumulate.
- **A fixed resend delay is harmless.** On a starved machine, resends after 100 ms were 48,000 of 55,000 grants a
  second and kept it starved: a cellular run reached a p99 of 10 s. The delay now follows each depot's round trip.
- **Measuring on a shared machine at a raised priority.** It gave usable CPU figures and useless tails, and it
  starved the fault tests that ran beside it, which is the likely cause of their misses of P4.

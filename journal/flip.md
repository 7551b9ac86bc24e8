# Flip: changing all 60,000 targets at once

## Problem

The targets are a convergence p99 of 250 ms and safety cuts within 50 ms. The first run gave 469 and 120 ms. The guess
was that only the flip by 60,000 charger rules was slow. It was wrong: a single fleet rule took 413 ms too.

All figures are from one 32-core VM that other work shared. A run has one flip of each kind, so a p99 is close to that
flip's maximum. No row below has three repetitions, and differences under about 30 ms are noise.

## Roofline

A grant and its acknowledgement are two writes and two reads over loopback: at least 25 µs in the gateway
([gateway-io.md](gateway-io.md)) and as much in the simulator. That is 3 core-seconds for 60,000 grants, or 94 ms on 32
cores. The first profile had 45 µs on each side. A flip by charger rules adds about 0.2 core-seconds in the api, 0.5 in
the store leader and 0.3 in each follower. Of that, 0.15 s is the applier, which is one goroutine.

The machine is the limit. During a flip, `/proc/PID/task/*/schedstat` shows 27 to 29 cores running, and threads of every
role waiting for a core about as long as they run. So the applier's 0.15 s takes twice that.

## Stages

From the history, in ms after the scheduled time. "Last" is the last request's answer.

| Stage | Fleet rule, before | After (`a032ae3`) | Charger rules, before | After |
|---|---|---|---|---|
| Write answered, first / last | 2 | 3 | 112 / 303 | 16 / 348 |
| Cuts sent, p50 | 18 | 20 | 207 | 190 |
| Cuts from controller to charger, p50 | 61 | 33 | 39 | 5 |
| Increases sent, p50 | 96 | 73 | 297 | 200 |
| Increases from controller to charger, p50 | 123 | 67 | 53 | 7 |
| Grants that repeat a limit, count | 33,654 | 917 | 3,461 | 11 |
| Convergence p99 | 413 | 201 | 489 | 365 |

A fleet rule is bound by the push. Charger rules now stream through, and are bound by the store leader.

## Changes

| Change | Effect |
|---|---|
| Simulators: four threads instead of two, and raw socket calls | They were the slowest stage, and their run queue has no lanes. Fleet rule 413 to 265 and 278 ms. |
| Reuse the JSON tree, and let values share the body's memory | Decoding 60,000 rules: 340 to 180 ms of CPU. |
| Decode large batches in order, on half the processors | The first answer after 23 to 33 ms instead of 112. The last one did not move. |
| Two api nodes | The first answer after 17 ms. The last one did not move, since the store was next. |
| Postpone resends while an eighth of a depot is unacknowledged | Repeated grants 14,693 to 1,049 for the fleet rule, and 38,030 to 973 for depot rules. `peak` on `lossy` then had a p99 of 391 ms. |
| Step batches of eight or more depots in the background | A safety rule no longer waits for the previous update's steps. Not measured by itself. |
| No partial increase while the ceiling's write is pending | The 4 A of ceiling slack had made two grants of most increases: 54,667 to 32,420. |
| Six threads for a store instead of four | Together with the row above, charger rules 365 to 280 ms. It costs 4% of the stores' CPU at `peak`, so only `flip` sets it. |

## What failed

- **Lower priority for gateways and simulators.** With nice 10, and short time slices for the other roles, a safety
  write was answered in at most 44 ms instead of 82, but convergence went from 341 to 560 ms. With nice 3 it went from 276 to
  308 ms. `SCHED_BATCH` gave 356 ms against 314. None is kept.
- **`GOGC=400`** gave 311 and 58 ms against 314 and 90, for 55% more memory in the gateways. It is not the default.

## Result

| Other work, cores | Convergence p99 | Fleet / depot / charger rules | Safety cut p99 |
|---|---|---|---|
| 0.1 | 276 ms | 200 / 243 / 280 ms | 38 ms |
| 13 | 434 ms | 293 / 317 / 439 ms | 92 ms |
| 15 | 689 ms | 372 / 335 / 732 ms | 113 ms |

**The convergence target is missed**, by the charger rules. On the idle machine their last batch was answered after
257 ms. In a traced run, the leader applied them beside two garbage collections of 70 ms each and a snapshot.

After [the store's rework](state-machine.md), three alternating runs gave 253, 256 and 298 ms against 262, 266 and 274; the host was
busy during the 298. The depot rules are now nearly as slow as the charger rules: their three revisions are 150 ms apart, and one
push takes 170 to 200 ms. In the push, `write` with its loopback delivery is 75% of a gateway's writer and 46% of a simulator's frame
loop. [The target](../docs/performance.md) is still missed by 4 to 11%.

## Second round: where the core-seconds go

`perf record -a -g` over a depot-rule flip, with the simulators' event loop in place. One push is about 4 core-seconds under
the profiler, half of it in the kernel.

| Part | Share of gateways, simulators and controllers |
|---|---|
| `sendto` with its loopback delivery: simulators, gateways | 22%, 17% |
| `recvfrom` and `epoll_pwait`, both sides | 10% |
| `crypto/tls` without its system calls | 12% |
| Controllers | 15% |
| The rest: routing, gRPC, charger logic, history, scheduler, collector | 24% |

No function of ours has more than 2%. The samples fall on the first access to each connection's structures, in the kernel and
in the heap, so we take the cost to be cache and TLB misses; the machine has no counters to confirm it. The entry into a system call
hardly shows, so we did not try io_uring.

### Each change by itself

Four series on a 32-core VM with nothing else in it, each with three alternating runs and new seeds. The host stole up to 31
core-seconds of a run, and the same code's p99 varied by up to 100 ms, so compare rows only within a series. Figures are p99 in ms.

| Series 1, 12 s; each row adds to the one above | Convergence | Depot rules | Simulators, cores | Kept |
|---|---|---|---|---|
| `e9af1ff` | 355, 291, 308 | 303, 263, 243 | 1.59, 1.62, 1.66 | |
| Event loops in the simulator (`7aa24eb`) | 239, 282, 281 | 245, 253, 241 | 1.31, 1.46, 1.42 | Yes |
| No queue on a link without delay (`82af6e4`) | 238, 237, 247 | 252, 216, 227 | 1.33, 1.27, 1.33 | Yes |
| `recvfrom` and `sendto` (`6a1a420`) | 261, 232, 246 | 250, 240, 230 | 1.29, 1.27, 1.32 | Yes; within the noise |
| or also: Reno instead of the host's BBR | 251, 224, 255 | 203, 219, 205 | 1.31, 1.26, 1.31 | No; see series 3 |
| or also: huge pages for the heaps, by `madvise` | 226, 246, 283 | 206, 237, 269 | 1.27, 1.29, 1.35 | No |
| or also: periodic statuses 4 to 5 s apart | 272, 236, 240 | 193, 177, 180 | 1.70, 1.64, 1.66 | No; see below |

| Series 2, 12 s | Convergence | Safety cut | Kept |
|---|---|---|---|
| `6a1a420` | 325, 278, 249 | 39, 38, 33 | |
| A busy gateway's statuses 4 ms apart (`852df0b`) | 297, 307, 257 | 44, 31, 33 | With the controller's half, in series 3 |
| Also `TCP_QUICKACK` after a heartbeat, to save the next grant's bare ACK | 276, 268, 279 | 34, 34, 34 | No; it costs the simulators 5 to 10% |
| Also Reno | 273, 249, 227 | 36, 28, 29 | No; see series 3 |
| Or also two threads for a simulator | 298, 269, 243 | 96, 50, 51 | No |

| Series 3, 27 s, with the store's packed tables | Convergence | First fleet rule | Controllers, cores | Kept |
|---|---|---|---|---|
| Two lookups fewer for each grant in the router; not measured by itself | 288, 225, 278 | 210, 178, 210 | 0.49, 0.45, 0.51 | Yes |
| Reno on the chargers' connections | 258, 325, 475 | 204, 206, 232 | 0.49, 0.51, 0.53 | No |
| Statuses 4 ms apart, and one flush for a batch of depots | 259, 270, 273 | 196, 187, 197 | 0.44, 0.49, 0.48 | Yes; about 5% |
| A busy simulator's reads 1 ms apart | 280, 254, 249 | 179, 190, 187 | 0.48, 0.47, 0.46 | No |
| Reno on all connections | 234, 227, 257 | 176, 174, 175 | 0.44, 0.43, 0.45 | No; the stores' CPU, which it hardly affects, fell as much |

| Series 4, 27 s; in the first runs (*) the host stole 76 to 260 core-seconds | Convergence | Safety cut | Kept |
|---|---|---|---|
| The kept changes | 541*, 236, 286 | 73*, 29, 36 | |
| The generator uses the api nodes in turn | 428*, 265, 284 | 63*, 32, 36 | No; committed and reverted in `dbfa5ac` |
| Also a routine window of 256 KiB in the store, instead of 128 | 404*, 277, 218 | 66*, 47, 29 | No |
| Or one of 512 KiB | 325*, 239, 265 | 49*, 39, 42 | No |

Reno was ahead in most pairs and behind in one series. It deserves a longer series on a quieter host.

### What bounds each kind of flip

- **Charger rules: the store leader.** Its applier needs 2.4 ms for a batch and was 60% busy. In a traced run with the larger window, the last batch was
  answered after about 190 ms, and the machine's CPU was then the limit. The generator can also send all 60 batches to one
  api node, because its idle connections line up in the order of their last replies. Spreading them gained nothing.
- **Depot rules: a first push longer than 150 ms.** The next revisions then meet a saturated machine, and their writes take 30 to 45 ms.
- **Flips are 5 s apart, which is also the period of a charger's `Status`.** So the half of the fleet that was cut in one flip reports in the middle of the
  next, which is a fifth or more of that push. Jitter took the depot rules from about 240 to 180 ms. We did not keep it: it only
  moves that work out of the measured flip, and adds statuses at `peak`.

### A wrong measurement

The first event loop read the clock before the socket, so the history could show a grant in force before it was sent: 4 of 147,768
grants in one run, and one by 42 ms in another. That caused a false P1 violation, and left the read and the decryption out of every latency. `e09c52f`
reads the clock afterwards, and `TestClockIsReadAfterTheSocket` checks it. Series 1 to 3 have this error in all rows but `e9af1ff`; series 4 does not.

### Result

**The target is not met with a margin.** The kept code gave 236 and 286 ms in the two runs of series 4 with a usable host. Three last runs
of 31 s at `dbfa5ac` gave 719, 443 and 522 ms, with safety cuts of 84, 46 and 55 ms, while the host stole 370, 74 and 32 core-seconds. In each of
them the second flip by charger rules was the worst by far; the other five flips took 187 to 347 ms. We did not find out why.

That did not recur on a second machine of the same size, where `dbfa5ac` alternated with `e9af1ff`:

| Runs | Convergence p99, ms | Steal, core-seconds |
|---|---|---|
| `e9af1ff`, 31 s | 213, 230 | 2, 2 |
| `dbfa5ac`, 31 s; the first had no partner | 242, 207, 198 | 6, 4, 2 |
| `dbfa5ac`, 60 s | 201, 205, 253 | 2, 6, 31 |

In the three runs of 31 s, the sixth flip's slowest depot took 208 to 223 ms. The [final series](../docs/performance.md), on the first kind of machine, gave 293, 243 and 243 ms.
So the target is met on a quiet host and missed with steal. A push is about 4 core-seconds, or 125 ms on all 32 cores, and a bare TLS program needs 143 to 203 ms for one.

## Superseded grants

The controller's and the gateway's queues hold one frame for each connection, so a newer grant replaces an unsent one.
The second run above counted 15,068 replacements in the controllers and 33,748 in the gateways
(`ampgrant_*_superseded_deliveries_total`), of 1.5 million deliveries. `TestSafetyCutOvertakesAndSupersedes` checks it
for the gateway. A frame that has left a queue, such as the 16 in a writer's batch, is not recalled.

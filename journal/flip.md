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

## Superseded grants

The controller's and the gateway's queues hold one frame for each connection, so a newer grant replaces an unsent one.
The second run above counted 15,068 replacements in the controllers and 33,748 in the gateways
(`ampgrant_*_superseded_deliveries_total`), of 1.5 million deliveries. `TestSafetyCutOvertakesAndSupersedes` checks it
for the gateway. A frame that has left a queue, such as the 16 in a writer's batch, is not recalled.

# 50,000 rule changes a second on one machine

## Problem

The target is a convergence p99 of 100 ms at `peak --rate 50000`. With three api nodes the cluster saved about 27,000
changes a second, and the backlog reached 9 s. All figures are from one 32-core VM that other work shared, with runs of
4 to 10 s and no repetitions unless they are listed.

## Roofline

| Role | Cost | Cores at 50,000/s |
|---|---|---|
| api | 90 to 100 µs for each request, 60% of it in `net/http` and the kernel | 4.5 to 5 |
| Stores | The applier is one goroutine; it was 55% busy at 27,000/s | 4 |
| Controllers | | 3 |
| Gateways and simulators | 45 µs each for 127,000 grants/s | 11.5 |
| Generator | 55 µs for each request | 2.7 |

That is 26 of 32 cores, and from about 20 on, threads wait for a core as long as they run. Latency is therefore a
function of what else runs on the machine.

## Stages, before

The leader had 1,045 committed entries that it had not applied, so even safety writes took 45 ms there and routine
entries 89 ms. An entry held 1.4 writes, because the api sent whatever had arrived at once, and 40% of the entries were
controllers' writes. The generator's 2,048 connections then capped the rate at 2,048 divided by that latency.

## Changes

| Change | Effect |
|---|---|
| A hash map for rules, with a B-tree of ids for pagination only | The tree's lookups were 18% of the applier. A snapshot now copies one pointer for each rule, and lists rules in no sorted order. Measured only with the next row. |
| At most eight unanswered batches in a lane (`8f5b4e8`) | 54 writes in an entry instead of 1.4. With the controllers' ceiling slack and `GOGC=400`, the rate was nearly sustained: p99 844 ms. |
| Connections for 100 ms of writes, no longer capped at 2,048 | 844 to 147 ms, with two controllers instead of four. |
| Six threads and raw socket calls in the generator | 3.7 to 2.7 cores. No gain in latency was seen (230 ms). |
| Batches that grow gradually, instead of the limit of eight | Replies arrive in groups, so the limit made most writes wait for half a round trip. Write p50 49 ms before; 34 and 11 ms after. |

A lane may now have any number of batches unanswered, up to 384 KiB, but each beyond the eighth needs one more write
than the last. At 5,000/s that is rarely reached. The byte limit keeps a flip's batches in the api, below the backlog at
which the store refuses them.

A lower priority for gateways and simulators gave 113 ms against 230 in one pair of runs. It did not help
[the flip](flip.md) and is not kept.

## Result

Three api nodes and two controllers, which `bench` chooses at this rate:

| Other work, cores | `GOGC` | Convergence p50 / p99 | Safety cut p99 |
|---|---|---|---|
| 0.2 | default | 24 / 82 ms | 62 ms |
| 0.1 | 400 | 15 / 54 ms | 37 ms |
| 0.6 | 400 | 35 / 151 ms | 86 ms |
| 7.7, 7.9 | default | 2.5 / 3.2 s, 2.9 / 3.8 s | 191, 211 ms |

The target is met on an idle machine, with little margin. In the second row 99.8% of the log's writes took under 8 ms, so
the disk was not the tail. `GOGC=400` more than doubles the stores' memory and is not the default.

## Past saturation

`--rate 150000`, of which 15,000 a second are safety writes. No lease expired, and no safety write got 429.

| Api nodes | Pending routine writes | Saved/s | Routine 429s | Safety cut p50 / p99 |
|---|---|---|---|---|
| 4 | 8,192 | 75,000 | 0 | 59 / 208 ms |
| **4** | **2,048** | 65,000 | 156,448 | 94 / 228 ms |
| 1 | 8,192 | 32,000 | 19,579 | 7 / 10 s |

With 8,192, the generator ran out of connections before any lane was full, so the limit is now 2,048. A refusal costs
most of what a write does, which lowers the saved rate. The generator still drops the requests for which it has no
connection within 10 s.

**The last row was a miss.** An api node whose CPU is saturated serves its connections in turn, and cannot tell a
safety write before it has read it. It now [sheds routine writes](rest-api.md#a-node-whose-cpu-is-saturated).

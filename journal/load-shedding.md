# Saturated controllers, and whose writes to shed

## The problem

Three controllers shared one core, operators offered 60,000 rule changes a second, and one controller was killed (`load-controller-loss-under-load`).
Cuts in the moved depots took up to 7 s, although the store [throttled routine writes](bugs/controller-overload.md). That throttle also refused utility writes for a lag that operators had caused, and
[three attempts](bugs/operator-lag-refuses-utility-write.md) to end that had failed. Each figure is one run on a shared 32-core AMD EPYC.

| Build | Slowest cut through the kill | Batches saved each second |
|---|---|---|
| 19ac5ef5 | 6.9 s | 234 |
| With [deferred updates](large-work.md) | 4.8 s | 185 |
| Also with a throttle by cause; only moved depots are probed | 6.2 s | 151 |
| Also with receivers that step only urgent depots; the same probes | 0.71 s | 366 |
| Also with a throttle at each takeover | 0.47 s | 344 |

## Receivers must not queue

We guessed that the takeover itself lacked CPU, and that only a stricter throttle would help. Counters showed otherwise: a controller handled 3,000 statuses a second,
at 160 µs each, because a relay's receiver stepped every depot that a message touched. Its stream had seconds of statuses in it, and a takeover
crosses that queue several times: with its attachments, its fences and its cuts.

Applying a status takes a few microseconds, and one step serves any number of them. So a receiver that works more than it waits now only applies events, and leaves the steps to
the timers. It still steps a depot that has had a safety rule within a second. The backlog is then a set of due depots, which cannot grow. That doubled the throughput too.
An idle receiver steps everything, as before, so an unsaturated controller pays no hand-off.

Since the streams no longer lag, they no longer reveal saturation. Steps that are 100 ms late now count as a lag.

Against the same build without this and without deferred updates, `flip` converged in 738 and 735 ms instead of 994 and 849, on 11 cores of a busy machine.

## Shedding by cause

The earlier attempts blamed the tier with most of the recent bytes. Once operators are throttled, that is the utility. The lag of a confirmation
is due to the work *before* it, so the store now counts the second before the oldest unapplied one. It throttles the lowest ranks that made up half of that:
operators' batches, then their single writes, then utilities. A utility that floods a controller is still shed.

`load-utility-beside-operator-flood` has the load of those attempts. All 626 utility batches were saved, and the slowest cut took 0.76 s.

Batches have a rank and a lane of their own because of `overload`. There the applier saturates, at about 90,000 changes a second. In one lane with the flood, the workload's
single writes waited 0.4 s each, so that 861 found no connection in time and the convergence p99 was 9.7 s. With the lane none failed, and it was 0.64 s on another machine.

| Option | Verdict |
|---|---|
| A fair queue for each token | Not built. An api node's stream mixes the tokens of a tier, so the queue is needed there too. |
| Treat every batch as bulk | Not built. A batch of 20 rules would wait for each topology edit, and for the pause after it. |
| A lane for operators' batches of 16 or more operations | Chosen. Its window is a quarter of that for single writes, so less work precedes a safety write. |

That window admits about 25,000 changes a second in such batches if a commit takes 70 ms. Tokens that flood the tier with single writes share one lane with the others, which [overtake them](bugs/load-one-token-crowds-out-its-tier.md).

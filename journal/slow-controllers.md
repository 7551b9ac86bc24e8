# A controller on a slower machine

## The problem

With [600,000 chargers](time-accounting.md#after-it), one controller's machine lost 4.5 of its 8 cores to steal. It answered its heartbeats in time, so it kept a quarter of the work,
and the balancing gave that back to it after each fault. Three machines were over half idle meanwhile. Once it lagged, the store throttled the operators' writes to all depots.

## Options

| Signal | Verdict |
|---|---|
| The lag that the store already measures | Too late. It counts from 250 ms, and that run had a p99 of 159 ms for 30 s without any lag |
| The controller's own CPU time for each change | It does not show steal or other processes |
| **The scarcity by which each process [batches](adaptive-batching.md)** | It is 0 up to 55% of the allowed CPUs and 1 from 80%, and counts steal and other processes. Controllers that share their CPUs report the same value, so nothing moves on one machine |

| Reaction | Verdict |
|---|---|
| Drain the controller | The others get all of its work, also when it could do most of it. With two controllers, that removes the redundancy's headroom |
| Hand over some depots, without state | The next balancing or takeover gives them back |
| **A share for each controller in the replicated state** | Balancing and takeovers both divide by it. With equal shares they compute what they did before, so old logs replay unchanged |

Every 2 s, the leader lowers a share to 70% if that controller's scarcity is 0.75 above that of a peer with about as much work for its share. From 30 s later it adds 10 points at a time,
while no peer has more spare CPU. That ends at about 55% utilization, well below the 74% that lowers it again. A share stays at least 10%, and a restart resets it.

## Result

`peak --scale 0.2 --rate 1000 --controllers 3 --duration 24s` ran on seven cores of a busy EPYC machine. After the first second, one controller shared an eighth core with eight busy loops.
The figure is the median of the p99s of the last 12 seconds, in three alternating pairs. All runs verified.

| Seed | Equal shares | With shares |
|---|---|---|
| 440002 | 48 ms | 21 ms |
| 440003 | 48 ms | 32 ms |
| 440004 | 66 ms | 36 ms |

The p99 of the whole runs, which includes the first reductions, was 61, 47 and 64 ms against 40, 52 and 43 ms. That of the safety cuts was 20, 20 and 26 ms against 18, 25 and 37 ms, so cuts gained nothing.

A first pair at `--scale 0.4 --rate 4000`, with three busy loops, showed no gain: 53 ms against 78. The servers then used most of the seven cores, so probably no controller had CPU to spare.
The slow controller keeps 5% of the depots, whose changes still set the p99.

## One step instead of several

With 600,000 chargers, a share took four reductions and up to 14 s to fall from 100 to 23%. The scarcity is 1 from 80% on and 0 up to 55%, so it could not size a step, and nothing moved beside peers that were 62% busy.

| | Before | Now |
|---|---|---|
| Signal | The scarcity, smoothed, over 2 s | The utilization in each of three intervals of 0.5 s, none of them during a move |
| Condition | 75 points of scarcity above one peer | At least 75% busy, and 20 points above the peers' mean |
| Step | 30% | What closes 80% of that gap, by the cost of work that the peers show. At most 60% |
| Moves | 10,000 chargers a second | As many for each receiver |

Halving at once was not built. By calculation, two controllers that each need 75% of a machine would then swap roles for ever. The increase ends at 55%, which leaves 20 points of hysteresis.

In `load-slow-controller-keeps-its-depots`, with 15,000 chargers on four Xeon cores and one run each, the controller had lost half of its chargers after 2.1 s instead of 7.3 s. None came back in the next 20 s, and the slowest cut took 40 ms in both.

# Ten times the fleet

The target is `peak --scale 10` (600,000 chargers, 50,000 changes/s) on 24 machines of 8 cores, with a
convergence p99 within 100 ms and CPU per grant within 1.5 times that of scale 1. **The latency target is
missed.** Scales 1 and 3 meet it. At scale 10 the store's apply goroutine saturates.

## Setup

Virtual machines whose processors differ by up to a factor of two, joined by a tunnel with a round trip of
about 3 ms. That tunnel already dropped packets with 30,000 charger connections on a machine
([separate-machines.md](separate-machines.md)). So each edge machine ran three gateways, three simulators,
an api node and a generator, and **charger links and REST requests used loopback**, with TLS. All links to
stores and controllers crossed the network. Three stores had a machine each.

Each history was copied to one machine and verified whole: all depots, up to 32 million events, in about a
minute. Each column is one run of 20 s.

| | Scale 1 | Scale 3 | Scale 10 |
|---|---|---|---|
| Commit, seed | e83c34e, 202 | 5e774eb, 206 | 5e774eb, 205 |
| Controller and edge machines | 1, 2 | 2, 5 | 6, 15 |
| Changes/s | 4,983 | 14,989 | 39,245; 224,753 writes failed, nearly all with 429 |
| Convergence p50, p99 | 13, 44 ms | 26, 67 ms | 555, 9,647 ms |
| Safety cut p99 | 31 ms | 45 ms | 156 ms |
| Plug-to-limit p99 | 32 ms | 56 ms | 112 ms |
| Clock error | 3.3 ms | 3.0 ms | 3.5 ms |
| Grants/s | 26,855 | 79,335 | 194,205 |
| Cores: store, api, controller, gateway | 3.0, 1.2, 1.2, 1.9 | 4.3, 4.3, 3.7, 6.3 | 5.9, 11.0, 9.6, 18.7 |
| Server CPU per grant | 273 µs | 235 µs | 233 µs |
| Server memory, per charger | 2.2 GiB, 39 KiB | 7.6 GiB, 44 KiB | 27.4 GiB, 48 KiB |
| Expired leases | 0 | 0 | 0 |
| Violations | 0 | 0 | P4 `p99`; 212 of P1, see below |

The stores ran with `GOGC=400` at scales 3 and 10. The first build is e83c34e as it was before a rebase, without the few commits just below it.

## The runs at scale 10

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
safety cut, from 43 to 137 ms: the queue only moved into the log. The window stays.

**Not tried.** Preparing entries outside the apply goroutine, or one Raft group for each share of the depots.
Depots are independent except for fleet rules and batches, so the second would scale, at the price of one
version order.

## Killing a machine

In runs 207 and 208, a controller's machine, with about 100,000 chargers, lost power 21 s into the load. Its depots
moved to the other five. No lease expired, and P1, P2, P3 and P5 held. The slowest safety cut of those runs took
1.2 s and 1.3 s. The store was already saturated, so they give no failover figure for routine changes.

## A topology of 600,000 chargers

One `PUT /v1/topology` of 49 MB got a 504 on every attempt and was never saved, and leadership moved several
times meanwhile. It is a single log entry, which probably holds up the heartbeats. `PUT /v1/depots/{id}` for
all 4,000 depots took 8 to 13 s. This is not fixed.

## P1 reports within the clock error

Runs 201 and 205 reported excesses of a few amperes, 212 of them in run 205. Those that were read all lie after the
measured interval, when one generator ran alone and round trips fell to about 2 ms. In the one case traced, increases
left 2 to 4 ms after the other grants of their circuit.

The verifier bounds the delay from charger to controller only by grants that echo a `Status`, which
seldom leave at once. The path from a cut's acknowledgement to another charger's increase can be faster than
every such sample, and the estimated offset then puts the increase first. With each grant placed later
by the clock error (3.3 ms), run 205 has no P1 violation in 14.3 million checks. Under load, where a round
trip takes many times that error, the unchanged verifier found none.

So these are very likely false alarms, but the history cannot prove it. The shift is not in the verifier,
because it hides the real excess of 1 ms in `TestClockOffsetsHideNoViolation`. The sound fix is for
controllers to record the receipt of a sample of `Status` messages.

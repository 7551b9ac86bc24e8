# The cold start of 600,000 chargers

## Problem

The last of 600,000 chargers connected after 41 to 57 s, longer than a lease, and one machine ended 9 to 21 s after the rest. Nobody had profiled it.
The [limit](time-accounting.md#method) is 6.2 s: a full handshake of 370 µs at both ends, for 66,667 chargers on the 8 cores of an edge machine, which also runs their simulators.

## Where the time went

One run of 518ea461 on [16 machines](time-accounting.md#method), seed 620101. Half of the nine edge machines were done after 29.6 s, eight after 39.0 s and the last after 43.6 s.
They were 4 to 8% idle, so this phase computes, and the gateway's pacing of handshakes is not its limit.

| Core-seconds of one edge machine | The fastest, done at 25.9 s | The last, at 43.6 s |
|---|---|---|
| Six simulators | 104 | 167 |
| Six gateways | 69 | 120 |
| Steal | 2% | 2% |

**The last machine is slower.** It lost no more to steal than the first, and needed 1.7 times the CPU for the same chargers. Part of that is feedback: connected chargers cost CPU
while the others wait, 2.4 cores on the fastest machine and 3.9 on the last once all were connected. 1 to 8% of the first handshakes timed out in a gateway's queue, and those chargers later returned to their home gateway.

| Share of a process, from a 10 s profile | Gateway | Simulator |
|---|---|---|
| `crypto/tls` | 43% | 38% |
| Of that, the two signature checks and the key exchange | 21% | 19% |
| Reading the frames of connected chargers | 11% | 19% |
| Issuing the charger's certificate, which a real one has | | 18% |
| The collector | 11% | 5% |
| Applying the directory | 6% | |

Before that, each simulator read the whole topology of 49 MB, for 3 to 7 s.

## Changes

Each is measured by itself on 4 Xeon cores, three times, alternating with the code before it. The first two are `BenchmarkLargeFleet*` in `internal/gateway/core/routing`.

| Change | Before | After | Cost |
|---|---|---|---|
| **The index of charger ids has no pointers.** Each gateway has the ids of the whole fleet, since any charger may connect to it. They were 600,000 strings in a map, and marking them took 16% of a gateway's CPU under load too. Now a depot's ids are one string, and the map goes from a hash to a number | A collection: 24 to 28 ms. 55 MiB | 2.6 ms. 38 MiB | Receiving all claims takes 0.57 s instead of 0.46 to 0.50, and the claims of a takeover of 150,000 chargers 1.7 to 2.0 ms instead of 1.2 to 1.4 |
| **Only changed depots of the directory are applied.** The handshakes made two controllers busy, so depots moved all the time, and each step rebuilt a map of 4,000 depots under each gateway's lock | 0.49 to 0.55 ms for a step | 0.08 to 0.09 ms | |
| **A simulator keeps only its own chargers.** This is no gain of the servers | 2.3 core-seconds and 670 to 760 MB to start | 1.6 to 1.8, and 520 to 570 MB | |

A first version of the index had keys of 20 bytes and values of 8, and hashed each id twice. It took 57 MiB, and 0.71 to 0.78 s for all claims.

## Not built

| Option | Why not |
|---|---|
| Serve the oldest waiting handshake while the queue is short | It would save the timeouts here, where simulators limit their handshakes in flight. Real chargers have no such limit, and a client would again wait for [an earlier flood](reconnect-storm.md) from its address |
| Encode the simulators' certificates by hand, and check each gateway's chain once for a simulator | At most 20% of the simulators' CPU, and nothing of the servers'. The simulator would no longer run the checks of real firmware |
| Only the charger ids that a gateway needs | It must know at once whether a new charger is in a depot, and in which. A lookup at a controller would add a round trip to each connection, and fail during a takeover |

## What stands in the way

**The target of 15 s is missed.** On 16 machines the last charger now connects after [27 to 44 s](time-accounting.md#where-the-time-goes-now), and half of the machines are done after 22 to 30 s.
In two alternating pairs, 3fc55fd5 took 37 and 33 s, and b90c7a6e 39 and 36 s, which is within the spread of either.

15 s on 8 cores are 120 core-seconds. The fastest machine of one run needed 142, and the slowest 252. The gateways' part was 54 to 99 core-seconds, which 8 cores of their own would compute in 7 to 12 s; that was not run.
On 4 Xeon cores a gateway needed 0.72 ms for a charger, 54% of it in `crypto/tls`, and a simulator 1.0 ms.

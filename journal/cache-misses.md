# An OCPP charger's state is never in the cache

## Problem

Six cores did not hold `peak` with OCPP chargers. [The plan](gateway-density.md#what-stands-in-the-way) was a short acknowledgement beside the full `Status`.
A profile of saturated servers (`--scale 0.5 --server-cpus 4`, EPYC) showed other costs:

| Share of the role's CPU | Gateway | Controller |
|---|---|---|
| Building, sizing, encoding or decoding a `Status` | 9% | 4% |
| Collections | 10% | 4% |
| System calls | 23% | 5% |
| `Session.Step` without the `Status`, and `HandleMessage` | 30% | |
| The scan of timers | | 17% |

The samples were on the first instruction that reads an object. `sessionlog.Log.Step` has one comparison for a connector and took 3.3%, and `acceptBoot` reads one flag and took 4.3%.
A chain of dependent reads in 1 GiB takes 480 ns for each on this virtual machine, and 300 ns with huge pages. A grant and its answer read about 25 objects in the gateway, each through the previous one.

## Changes

- **Prefetching by depth.** A `prefetch.Node` requests what is a given number of pointers away. The gateway makes one pass for each depth over up to 16 connections, before it writes, reads or steps them.
  The controller does so for the messages that an OCPP charger's machine retains, and in the scan of timers. The simulator's native chargers do it too.
- **The first two outlets are inside their owner** (`inline.Storage`), so a session is four objects instead of sixteen. A held sample, which few chargers ever have, is a pointer and no longer 560 bytes.
- **The controller keeps one copy of a handover** for the latest report and the stored state, if they are equal.
- **A standby session keeps its key and no cipher.** That is 768 of a native charger's 6,900 live bytes.
- **A gateway's heap aims at one collection in 2 s,** with at least 20% of headroom, instead of 4 s and 35%.

## Results

`peak` for 15 s with 60,000 chargers on 32 EPYC cores, before and after in turn. *Steal* is the time for which the host delayed the processors in a run. "After" includes the [frame limit](gateway-overload.md#the-frame-limit),
and only the rows that say so have the smaller headroom.

| Run | Build | Steal, s | Convergence p50; p99; cut p99, ms | Cores of gateways; controllers | KiB for each charger: gateways; controllers |
|---|---|---|---|---|---|
| OCPP, `--server-cpus 6`, seed 450001 | Before | 113 | 3,448; 7,793; 1,651 | 2.65; 1.85 | |
| | After | 47 | 28; 121; 63 | 2.35; 1.34 | |
| The same, seed 450002 | Before | 0.6 | 23; 732; 219 | 2.50; 1.42 | |
| | After | 0.7 | 22; 93; 43 | 2.38; 1.37 | |
| OCPP, seed 450003 | Before | 0.6 | 7; 15; 9 | 3.18; 1.75 | 31.0; 19.2 |
| | After | 0.5 | 7; 13; 10 | 2.92; 1.67 | 29.9; 18.1 |
| OCPP, seed 450103, on another machine | With the headroom | 8 | 7; 15.5; 8.5 | 3.44; 1.80 | 27.8; 18.1 |
| Native, seed 450102 | Before | 6 | 5.9; 12.0; 8.0 | 1.77; 1.24 | 16.7; 9.7 |
| | With the headroom | 2 | 5.9; 12.1; 7.3 | 1.83; 1.25 | 15.0; 9.8 |

Six cores now sustain the load, and **miss 50 and 25 ms by a factor of two.** The servers use 87% of them. Single seconds have a p99 of 33 to 160 ms; collections are the likely cause, as [with native chargers](adaptive-batching.md#the-runtimes-settings).
The smaller headroom saves about 2 KiB for each OCPP charger and costs up to half a core.

Prefetching by itself took the session's code, requests included, from 2.5 to 1.6 times the gateway's `sendto`, in one profile each. With spare cores a batch has few connections, so few misses overlap:
**native gateways and the simulators (1.56 cores before and after) gained nothing there.** They were not measured at saturation.

## Not built

- **The short acknowledgement.** It could save at most 15% of a gateway and 6% of a controller, by the profile, and each field of the handover would have to track its changes.
- **One allocation for a whole `Status`, or one that is encoded at once.** The estimates were 5 and 9% of a gateway.
- **Unmapping the binary.** All its 53 MB count in the RSS of each of 13 servers, which is 11.5 KiB for each charger. The processes share those pages, so that would lower the figure and free nothing.

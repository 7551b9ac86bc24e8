# The figures after the work on density

The work on the [gateway](gateway-density.md), [controller](controller-density.md), [store](store-density.md) and [api](write-path.md) was measured in short runs, one role at a time.
These are all runs of the whole, with `ampgrant bench --duration 30s --json` on two fresh 32-core AMD EPYC virtual machines. Latencies are in ms. *Steal* is the time for which the host delayed
the 32 processors during a whole run, in seconds, setup included. No lease expired in any run, utilization was at least 97%, and the only violations were those of P4 that are named.

## `peak`, alternating with the previous release

On the first machine. No write failed.

| Seed | Commit | Convergence p50; p99 | Cut p99 | Cores | Store; gateway; controller; api | Simulators; generator | KiB for each charger | Steal |
|---|---|---|---|---|---|---|---|---|
| 309001 | 935a1abd | 6.2; 11.4 | 7.3 | 7.29 | 2.01; 2.43; 1.47; 1.37 | 2.21; 0.96 | 53.0 | 9.5 |
| 309001 | 9499da81 | 5.9; 11.6 | 7.2 | 6.06 | 2.37; 1.80; 1.24; 0.64 | 1.65; 0.95 | 41.1 | 3.7 |
| 309002 | 935a1abd | 5.9; 10.4 | 6.1 | 6.81 | 1.88; 2.23; 1.36; 1.33 | 2.05; 0.92 | 51.6 | 1.4 |
| 309002 | 9499da81 | 5.9; 11.3 | 7.4 | 6.00 | 2.39; 1.75; 1.22; 0.64 | 1.62; 0.95 | 41.0 | 1.5 |
| 309003 | 935a1abd | 6.0; 11.1 | 7.1 | 6.90 | 1.91; 2.26; 1.37; 1.35 | 2.05; 0.93 | 51.8 | 1.7 |
| 309003 | 9499da81 | 5.6; 10.6 | 7.0 | 5.63 | 2.26; 1.63; 1.13; 0.62 | 1.48; 0.92 | 40.6 | 1.2 |

By the medians, the servers use 13% less CPU and 21% less memory, at the same latency. The stores use 24% more CPU than in 935a1abd, which had no record store.

At 9499da81 the servers spent 2.6 to 2.7 cores in the kernel and switched context 74,000 times a second: the stores 34,000, the gateways 22,000, the controllers 11,000 and the api 6,500. 935a1abd reports neither figure.
Of the 41 KiB, the gateways have 17, the stores 13, the controllers 9.5 and the api 1.7. The fleet connected in 7.4 to 7.7 s.

| `convergence_stages_ms` | Send | Decide | Release | Deliver |
|---|---|---|---|---|
| Typical | 0.3 | 3.0 to 3.2 | 1.7 | 0.6 |
| Slowest 1% | 0.4 to 0.5 | 7.2 to 8.5 | 3.3 to 3.9 | 1.3 to 1.5 |

## The other runs

Each row is one run, and all but `abuse` are `peak`. 9499da81 ran on the first machine. 3bca2ea9 ran on the second, whose host was contended. 935a1abd was not run beside them.

| Workload | Seed | Commit | Connected, s | Convergence p50; p99 | Cut p99 | Cores | Store; gateway; controller; api | Simulators; generator | KiB | Steal | Result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `--scale 6` | 309004 | 9499da81 | Under 135 | 8,590; 10,621 | 862 | 16.2 | 3.99; 7.56; 3.39; 1.25 | 9.15; 1.52 | 40 | 21 | **Violates P4; 49,288 writes failed** |
| `--scale 4` | 309007 | 9499da81 | 43 | 26; 118 | 71 | 14.5 | 3.47; 6.38; 3.27; 1.41 | 7.70; 1.82 | 39 | 63 | Verified |
| `--scale 3` | 309011 | 3bca2ea9 | 28 | 701; 5,505 | 564 | 11.5 | 3.01; 4.86; 2.60; 1.00 | 5.62; 1.37 | 39 | 252 | **Violates P4** |
| `--server-cpus 4` | 309005 | 9499da81 | 23 | 20; 68 | 40 | 3.4 | 1.10; 1.21; 0.79; 0.33 | 1.56; 0.79 | 45 | 0.4 | Verified |
| `--server-cpus 4` | 309014 | 3bca2ea9 | 27 | 25; 101 | 53 | 3.5 | 1.09; 1.24; 0.82; 0.35 | 1.71; 0.86 | 45 | 5.0 | Verified |
| `--protocol ocpp1.6` | 309006 | 9499da81 | 18 | 7.1; 15.4 | 10.4 | 8.4 | 2.42; 3.37; 1.90; 0.65 | 3.66; 0.97 | 66 | 9.2 | Verified |
| The same with `--server-cpus 6` | 309012 | 3bca2ea9 | 50 | 781; 5,442 | 899 | 5.6 | 1.07; 2.52; 1.67; 0.33 | 4.11; 0.79 | 76 | 148 | **Violates P4** |
| `--rate 50000 --server-cpus 9` | 309016 | 3bca2ea9 | 13 | 6,062; 7,389 | 305 | 8.5 | 2.76; 1.90; 1.82; 2.03 | 3.03; 2.80 | 68 | 53 | **Violates P4; 87,086 writes failed** |
| `abuse` | 309013 | 3bca2ea9 | 9 | 11; 97 | 77 | 13.0 | 3.08; 2.02; 4.70; 3.23 | 2.18; 1.12 | 80 | 136 | Verified |

## 180,000 chargers, alternating with the previous release

These ran later, as `peak --scale 3`. Each cell has 935a1abd, then b90c7a6e.

| Seed | Convergence p99 | Cut p99 | Cores | Of those, the stores | GB | Expired leases | Steal |
|---|---|---|---|---|---|---|---|
| 309101 | 719; 33 | 137; 18 | 15.6; 12.9 | 2.3; 3.3 | 11.9; 7.2 | 668; 0 | 144; 92 |
| 309102 | 168; 22 | 105; 12 | 15.6; 12.5 | 2.3; 3.2 | 11.1; 6.7 | 148; 0 | 26; 3 |
| 309103 | 50; 24 | 37; 12 | 15.9; 12.7 | 2.5; 3.2 | 10.1; 7.1 | 0; 0 | 3; 3 |

## What stands in the way

- **180,000 chargers hold 100 ms, unless the host takes a quarter of the processors' time,** as in the worst 10 s of the run at 3bca2ea9. 240,000 now connect and verify, which they never did at 935a1abd, and miss by 18 ms.
- **With 360,000 chargers the machine is saturated.** It was 13% idle and 38% in the kernel, and on average 83 threads were ready and had no CPU, 61 of them in gateways and simulators. Those two took 16.7 of the 26.9 cores
  that the processes used, and 9.3 in the kernel. A typical change waited 8.4 s in the generator, then 173 ms for its decision. The applier's utilization was not recorded, so it may be a second limit.
  With 240,000 the machine was 21% idle and 38 threads waited. The time to connect 360,000 was not kept; the load began after about 135 s.
- **Pinned servers wait for a core.** On four cores they use 3.4 to 3.5, and 14 to 17 threads wait. In the other two pinned runs they used 93% and 95% of their cores, and 29 and 33 threads waited.
- **The processor matters.** On a Xeon, [single runs](store-density.md) took 110 and 49 ms with `--rate 50000 --server-cpus 9`, on 7.0 cores, and 49 and 29 ms in `abuse`. OCPP on six EPYC cores also failed in [three earlier runs](gateway-density.md#result).

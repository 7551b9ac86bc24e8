# What the bug fixes since cd1c64c cost in speed

Many fixes add work to the paths that the benchmarks time: the store checks every credential, and controllers store more about each charger.
Each bug's entry names its own cost in availability. This one measures all fixes together.

**Method.** `ampgrant bench` with 60,000 chargers on an idle AMD EPYC machine with 32 cores. The two builds took turns, three runs each.
Each cell is the range of those runs, and times are p99. Every run passed the verifier.

| Workload | Figure | cd1c64c | 6e432c2 |
|---|---|---|---|
| `peak` | Convergence | 10.5 to 11.2 ms | 10.8 to 15.3 ms |
| | Safety cut | 5.8 to 6.7 ms | 6.0 to 26.7 ms |
| | Server cores | 6.86 to 6.99 | 6.77 to 7.35 |
| | Memory | 2,564 to 2,592 MiB | 2,675 to 2,733 MiB |
| `flip` | Convergence | 270 to 329 ms | 275 to 293 ms |
| | Safety cut | 25 to 37 ms | 27 to 36 ms |
| | Server cores | 3.11 to 3.65 | 3.40 to 3.80 |
| `storm` | Recovery | 1,118 to 1,693 ms | 1,092 to 1,188 ms |
| | Safety cut | 208 to 373 ms | 149 to 214 ms |

Memory grew by about 5%, and cuts in a storm are faster. All other ranges overlap. One run of `peak` was slower than the others, and we did not find out why.

An earlier comparison, with part of the fixes, covers `outage`:

| Workload | Figure | cd1c64c | 426e36c |
|---|---|---|---|
| `peak` | Convergence | 10.9 to 11.7 ms | 10.8 to 11.9 ms |
| `outage` | Convergence | 482 to 571 ms | 514 to 559 ms |
| | Safety cut | 359 to 405 ms | 355 to 463 ms |

A later comparison has nearly all fixes. In cd1c64c's slowest run of `peak`, the host delayed the machine's processors.

| Workload | Figure | cd1c64c | ab8b0ba |
|---|---|---|---|
| `peak` | Convergence | 10.7 to 21.9 ms | 11.2 to 12.6 ms |
| | Safety cut | 6.4 to 12.8 ms | 6.0 to 7.7 ms |
| | Server cores | 6.78 to 7.46 | 6.91 to 7.54 |
| | Memory | 2,675 to 2,731 MiB | 2,808 to 2,835 MiB |
| `flip` | Convergence | 289 to 357 ms | 282 to 305 ms |
| | Safety cut | 28 to 44 ms | 32 to 36 ms |

In the next comparison, each cell has all three runs, on random seeds.

| Workload | Figure | cd1c64c | 3ef0406 |
|---|---|---|---|
| `peak`, 10 s | Convergence, ms | 13.8, 11.4, 10.9 | 11.1, 10.8, 11.7 |
| | Safety cut, ms | 9.7, 6.5, 6.6 | 7.6, 7.0, 8.7 |
| | Server cores | 7.4, 6.7, 6.7 | 7.1, 6.5, 7.1 |
| | KiB per charger | 44.1, 44.6, 43.7 | 46.6, 46.0, 46.7 |
| `flip`, 16 s | Convergence, ms | 320, 284, 255 | 285, 301, 267 |
| | Safety cut, ms | 36, 27, 31 | 32, 29, 31 |
| `storm`, 7 s | Recovery, ms | 1,167, 1,154, 1,135 | 1,166, 1,093, 1,189 |
| | Safety cut, ms | 261, 211, 212 | 215, 346, 266 |
| | Server cores | 11.0, 10.7, 10.8 | 11.3, 11.2, 11.1 |
| `outage`, 58 s | Convergence, ms | 547, 519, 559 | 476, 506, 459 |
| | Safety cut, ms | 435, 374, 375 | 340, 404, 395 |
| | KiB per charger | 58.7, 58.0, 58.6 | 63.3, 64.0, 63.6 |

Memory grew by 5% at `peak` and 9% in `outage`, and a storm takes 3% more CPU. `outage` converges sooner. The other ranges overlap, so the faster cuts in a storm did not repeat.

The last comparison has all fixes but one for clock-aligned OCPP samples, which these workloads lack. Every run verified, with no failed write or expired lease.
The processors waited 9 s in all for the host in three runs, but 64 and 86 s in cd1c64c's second and third, and 39 s in 43df515's second.

| Workload | Figure | cd1c64c | 43df515 |
|---|---|---|---|
| `peak`, 10 s | Convergence, ms | 12.9, 20.3, 10.9 | 12.6, 10.4, 10.8 |
| | Safety cut, ms | 8.4, 15.6, 5.2 | 7.9, 6.2, 6.6 |
| | Server cores | 6.6, 9.3, 6.4 | 7.0, 6.4, 6.8 |
| | KiB per charger | 44.0, 45.1, 45.0 | 46.8, 46.4, 46.7 |
| `flip`, 16 s | Convergence, ms | 268, 289, 255 | 262, 271, 254 |
| | Safety cut, ms | 31, 28, 26 | 28, 25, 22 |
| `storm`, 7 s | Recovery, ms | 1,060, 1,083, 1,188 | 1,036, 1,667, 1,067 |
| | Safety cut, ms | 120, 391, 221 | 251, 200, 242 |
| | Server cores | 10.7, 10.8, 10.8 | 10.9, 11.2, 11.0 |
| `outage`, 58 s | Convergence, ms | 556, 436, 460 | 529, 504, 479 |
| | Safety cut, ms | 483, 364, 411 | 269, 504, 358 |
| | KiB per charger | 57.0, 59.4, 58.0 | 63.6, 63.4, 63.4 |

Memory grew by 4% at `peak` and 9% in `outage`, and a storm takes 3% more CPU. The other ranges overlap. The recovery of 1,667 ms is in a delayed run, and was not traced.

Saturated controllers now [accept fewer routine changes](bugs/controller-overload.md#cost).

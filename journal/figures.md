# Figures without the governor

Commit `7510ca9`, on a 32-core AMD EPYC virtual machine, with random seeds that were not recorded. Only `peak` and `storm` alternated with `f5d0639`, which uses plain HTTP
for REST and two controllers instead of three. The runs are short, and the host withheld up to 1.1 cores. None had a violation, a failed write or an expired lease, and utilization was at
least 98.3%. Latencies are p99 in ms. Nothing was run on `cellular` or `lossy`, and neither `failover`, `baseline` nor the comparison with etcd.

| Workload, duration | Convergence | Safety cut | Server cores | KiB per charger | Other |
|---|---|---|---|---|---|
| `peak`, 10 s | 11.2, 11.4, 11.1 | 7.9, 7.0, 7.1 | 7.4, 6.7, 7.2 | 41.7, 42.4, 42.1 | 3,140, 3,047, 3,390 stops; 5.0, 4.8, 4.8 MB a day |
| The same at `f5d0639` | 13.7, 13.7, 15.7 | 8.8, 8.0, 9.8 | 4.9, 4.8, 4.9 | 30.5, 29.7, 30.7 | |
| `storm`, 7 s | 839, 945, 1,112 | 117, 215, 269 | 11.1, 11.1, 11.3 | 41.1, 41.9, 42.7 | Recovery 1,176, 1,555, 1,846 |
| The same at `f5d0639` | 1,381, 1,340, 1,470 | 601, 628, 511 | 6.9, 6.8, 7.3 | 33.0, 33.1, 32.3 | Recovery 1,761, 1,653, 1,775 |
| `outage`, 58 s | 616, 636, 553 | 624, 426, 349 | 8.4, 8.2, 7.3 | 56.2, 54.8, 56.2 | |
| `flip`, 16 s | 301, 275, 284 | 37, 31, 27 | 3.4, 3.1, 3.1 | 44.3, 44.1, 44.0 | |
| `hub`, 8 s | 11.4, 12.2, 10.3 | 6.9, 7.7, 6.7 | 6.4, 6.9, 6.4 | 41.4, 42.1, 42.1 | Plug to limit 105, 48, 66 |
| `schedule`, 8 s | 133, 123, 114 | 384, 240, 337 | 3.6, 2.7, 2.6 | 45.9, 45.1, 45.9 | Late 0, 0, 0 |
| `abuse`, 16 s | 182, 107, 81 | 158, 97, 67 | 8.6, 8.7, 8.3 | 97.7, 89.5, 92.1 | |
| `peak --protocol ocpp1.6`, 10 s | 14.2, 17.3, 12.6 | 10.9, 12.1, 8.1 | 11.4, 11.4, 11.2 | 78.5, 79.2, 86.9 | 24 MB a day |
| `peak --rate 50000`, 6 s | 236, 266, 114 | 153, 170, 85 | 18.1, 17.5, 17.5 | 60.8, 60.7, 60.0 | |

| Fault in `outage` | Convergence | Safety cut |
|---|---|---|
| Gateway frozen | 207, 181, 137 | 40, 40, 32 |
| Gateway cut off | 121, 115, 114 | 36, 32, 36 |
| Gateway killed | 168, 188, 133 | 31, 29, 40 |
| Controller frozen | 616, 636, 451 | 624, 219, 289 |
| Controller cut off | 571, 517, 553 | 231, 343, 313 |
| Controller killed | 317, 371, 374 | 305, 342, 237 |
| Store leader frozen | 390, 413, 355 | 313, 426, 349 |
| Store leader killed | 93, 106, 99 | 109, 83, 51 |
| Api node frozen | 563, 589, 239 | 216, 245, 204 |
| Api node killed | 88, 57, 46 | 79, 48, 31 |

## What got worse

- **CPU.** Removing the governor cost more than the leaner streams gained; [hot-path.md](hot-path.md) and [relay-path.md](relay-path.md) have the rooflines.
- **`hub`** took 11 ms in [the first release](first-release-figures.md). Its slow chargers were then a fixed load, and now get their share, so an arriving vehicle
  may wait for one. A later history confirmed that: all 208 prompt vehicles were at their minimum, and each of the three slowest arrivals started within 4 ms of a slow charger's cut.
  During the load a departure frees the current sooner, so a run with 60,000 chargers took 60 ms, with a median of 3.9. An arrival in a run's last moments waits for up to 5 s.
- **`flip`** took 243 to 293 ms there, and 50,000 changes/s 45 to 144 ms. Neither was profiled again.

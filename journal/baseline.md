# The baseline

The tag `baseline` is commit `dc825b3f88c26d9619e81ee4d1ba024db811b5ab`: the first that ran the main job at full
size with its end-to-end tests. It has a goroutine for each connection, no TLS resumption and tight ceilings.

Figures are p99 on a 32-core AMD EPYC virtual machine. The host was busy during the round marked *, and somewhat
during the third.

| Workload | Figure | Runs |
|---|---|---|
| `peak`, 60 s | Convergence, safety cut, utilization | 28.9 ms*, 20.0 ms*, 100.0% |
| `peak`, `cellular`, 60 s | The same | 310 ms*, 167 ms*, 99.5% |
| `peak`, 20 s | Convergence | 10.4, 15.7 ms |
| | Server CPU, memory per charger | 13.0, 12.4 cores; 51 KiB |
| `peak`, `lossy`, 12 s | Convergence, safety cut | 346 ms*, 187 ms* |
| `peak --rate 50000`, 8 s | Convergence | 6,146 ms*, with one violation, as expected of P4 |
| `flip`, 16 s | Convergence | 713*, 547, 527 ms |
| | Safety cut | 177*, 135, 189 ms |
| `storm`, 9 s | Recovery | 3,302*, 3,227, 3,424 ms |
| `hub`, 10 s | Plug to limit | 11.3 ms* |
| `failover`, 42 s | Convergence | 316 ms* |

The other runs had no violation, failed write or expired lease. On a machine at a load average above 100, the
same `peak` had a p99 of 0.9 s, and of 10 s on `cellular`: see [wakeups.md](wakeups.md).

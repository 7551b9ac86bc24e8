# What the redesigns since 935a1abd cost in speed

The record store, the audit trail and cap history in it, the monotonic clock, the state proof and the evidence for status all add work to the servers.
This entry measures them together. Server memory grew by 9 to 15%. On a quiet host, latency and CPU did not grow.

**Method.** `ampgrant bench --workload peak --duration 30s --seed N --json`, with 60,000 chargers on an AMD EPYC virtual machine with 32 cores.
The two builds ran alternately, in the order of the rows. Latencies are p99. "Host wait" is the time that all virtual CPUs together waited for the host
during the run, setup included. Every run passed the verifier, with no failed write or expired lease.

| Seed | Commit | Convergence, ms | Safety cut, ms | Server cores | KiB per charger | Stores, MiB | Host wait, s |
|---|---|---|---|---|---|---|---|
| 92331 | 935a1abd | 12.8 | 7.1 | 7.23 | 52.3 | 745 | 386 |
| | fbe3c2bc | 40.3 | 24.9 | 7.45 | 60.1 | 984 | 416 |
| 92332 | 935a1abd | 11.7 | 6.8 | 6.86 | 51.7 | 762 | 2 |
| | fbe3c2bc | 34.7 | 22.3 | 7.44 | 58.5 | 909 | 45 |
| 92333 | 935a1abd | 60.4 | 38.5 | 8.28 | 50.9 | 731 | 469 |
| | fbe3c2bc | 26.6 | 18.1 | 8.30 | 58.0 | 904 | 350 |

The medians suggested three times the latency, but the host was busy. We repeated the comparison on a new virtual machine, with `--series 2s`
and a build that has 20 more commits of fixes, tests and docs:

| Seed | Commit | Convergence, ms | Safety cut, ms | Server cores | KiB per charger | Stores, MiB | Host wait, s |
|---|---|---|---|---|---|---|---|
| 92341 | 935a1abd | 12.6 | 8.4 | 7.43 | 53.0 | 778 | 32 |
| | da2bdfda | 12.3 | 7.3 | 7.43 | 58.0 | 909 | 40 |
| 92342 | 935a1abd | 11.6 | 7.9 | 7.02 | 51.6 | 769 | 15 |
| | da2bdfda | 11.2 | 7.1 | 7.03 | 57.8 | 910 | 3 |
| 92343 | 935a1abd | 10.3 | 6.1 | 6.65 | 51.3 | 763 | 1 |
| | da2bdfda | 10.2 | 5.5 | 6.72 | 57.9 | 899 | At most 7 |

The higher latency did not repeat. The busy host is its likely cause, but we did not trace it, and the run with 34.7 ms had only 45 s of host wait.
Memory grew in all six pairs. In the first comparison, the stores had 147 to 239 MiB more, gateways 143 to 177, controllers about 50 and the api node about 20.
We did not measure which redesign takes which part.

`outage` ran once, for 58 s, at da2bdfda with seed 92343, and without 935a1abd beside it. It passed the verifier, with no failed write or expired lease.
In the worst second, convergence took 487 ms and a safety cut 442 ms. The servers used 8.25 cores and 69 KiB per charger.
Both latencies are within the ranges of [43df515](cost-of-fixes.md), which used 63 to 64 KiB.

`storm`, `flip`, OCPP and runs longer than a minute were not measured.

## Energy, events and plans

19ac5ef5 and 274c028f ran `peak` alternately, with 60,000 chargers for 30 s. Every run verified. Each cell has the former, then the latter.

| Seed | Change p99, ms | Cut p99, ms | Cores | KiB per charger | `vcpu_wait_s` |
|---|---|---|---|---|---|
| 110471 | 11.66; 12.51 | 6.31; 8.08 | 7.45; 8.02 | 59.0; 63.6 | 16.3; 7.1 |
| 110472 | 11.01; 11.03 | 6.56; 6.40 | 7.05; 7.15 | 58.3; 62.2 | 2.3; 1.9 |
| 110473 | 11.56; 13.19 | 6.99; 9.16 | 7.40; 7.91 | 58.2; 63.2 | 8.4; 17.4 |
| 110482 | 11.26; 12.07 | 6.80; 6.82 | 7.38; 7.95 | 58.4; 63.7 | 3.3; 2.5 |
| 110483 | 11.51; 11.48 | 6.35; 6.28 | 7.32; 7.33 | 57.9; 63.2 | 2.3; 0.7 |

Stores use 12% more CPU and 18% more memory, and controllers 11% and 15%. The latency was not traced. One pair of 20 s profiles points to the recording of energy and events:

- In the stores, Pebble's compaction adds 1.4 s, and `recordstate.Apply` 1.1 s.
- In the controllers, `recordReporter.collectReports` adds 1.15 s, half of it in `observeCaps`. The states of `events.Round` take 19 MB.

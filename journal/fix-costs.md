# What the fixes after v0.5.0 cost the main job

The fixes add work to the main path: meters record draws in each scan, the record leader looks for removed chargers, and a gateway claims the outbox before it dials the CSMS. So `bench --workload peak` ran alternately at b90c7a6e and de445c75, three times each with new seeds, on an otherwise idle 32-core EPYC. Every run verified, and no lease expired.

| 60,000 chargers, 5,000 changes/s | b90c7a6e | de445c75 |
|---|---|---|
| Native, 30 s: change, p99 in ms | 11.1, 10.5, 11.1 | 10.6, 11.0, 10.5 |
| Safety cut, p99 in ms | 7.3, 6.8, 6.7 | 6.7, 7.6, 6.4 |
| Cores | 5.9, 5.4, 6.0 | 5.5, 5.7, 5.6 |
| KiB for each charger | 40.8, 41.1, 41.8 | 37.8, 37.5, 37.6 |
| `vcpu_wait_s` | 4.4, 0.7, 0.8 | 1.9, 1.1, 0.7 |
| OCPP 1.6, 20 s: change, p99 in ms | 15.0, 14.9, 14.0 | 14.8, 14.9, 14.4 |
| Safety cut, p99 in ms | 9.6, 10.1, 9.2 | 9.0, 11.0, 8.5 |
| Cores | 8.4, 8.0, 8.1 | 7.8, 8.0, 8.1 |
| KiB for each charger | 66.7, 66.6, 65.2 | 65.5, 64.0, 64.9 |
| `vcpu_wait_s` | 3.8, 4.9, 2.8 | 3.6, 13.5, 0.8 |

The times do not differ beyond their spread. The comparison includes the work on density that followed b90c7a6e, which may hide a cost of the same size. This workload has no meters, sites, totals or CSMS, so it says nothing about the costs in their entries.

## The fixes of older faults, and of the faster design

3910687e and 757f0eda ran alternately in the same way, three times each. Every run verified.

| 60,000 chargers, 5,000 changes/s | 3910687e | 757f0eda |
|---|---|---|
| Native, 20 s: change, p99 in ms | 11.7, 11.7, 10.3 | 11.2, 10.2, 10.1 |
| Safety cut, p99 in ms | 8.0, 8.5, 6.8 | 7.0, 6.0, 6.4 |
| Cores | 6.0, 6.3, 5.6 | 5.8, 5.4, 5.5 |
| KiB for each charger | 43.5, 44.1, 43.9 | 47.0, 46.8, 47.3 |
| OCPP 1.6, 15 s: change, p99 in ms | 15.4, 13.6, 12.8 | 13.9, 12.3, 12.1 |
| Cores | 8.4, 8.4, 7.5 | 7.9, 7.1, 7.2 |
| KiB for each charger | 96.4, 98.2, 91.5 | 93.7, 93.6, 93.0 |
| `storm`, 20 s: recovery in ms | 723, 712, 573 | 596, 617, 613 |
| `vcpu_wait_s` of the three workloads | 75.9, 17.4, 3.8 | 6.3, 2.0, 2.4 |

The host was busier in the earlier commit's runs, so the lower times are no gain. Memory grew by 3 KiB for each native charger, which was not traced to a fix.
With OCPP both commits used half as much again as the 65 KiB of de445c75.

## Why OCPP takes 94 KiB

That figure is the RSS of all servers, divided by the chargers. [The larger heap headroom](collector-headroom.md), 6e02868e, lies between de445c75 and 3910687e, and was the suspect.
These are single runs of `peak --protocol ocpp1.6 --scale 0.1 --duration 15s` on three shared cores. The live heap is `HeapAlloc` after a forced collection under load.

| MiB | b90c7a6e | f9ee1239 |
|---|---|---|
| Live heap of one gateway, with 3,000 chargers | 38 | 43 |
| Live heap of one controller; store; api node | 29; 32; 7 | 29; 33; 7 |
| That gateway's heap at its next collection | 65 | 147 |
| RSS of the gateways; of all servers | 264; 896 | 453; 1,365 |
| The same with `GOGC=100`, which turns the tuning off | 253; 868 | 302; 1,027 |

So the increase is real, and about two thirds of it are headroom. The state grew by at most 1.7 KiB for each charger, and a comparison of the gateways' heap profiles shows no growth beyond their sampling error.
The remaining 20 MiB for each process also occur in the api node, so they do not depend on the chargers. They were not traced.
The headroom was chosen for latency and stays. The manual's figure was from before it, and is corrected.

## The final code

b90c7a6e and ea5b30bf ran alternately, three times each for 30 s on new seeds, on a 32-core EPYC. Only fixes to OCPP sessions, webhooks and restores followed.
No write failed and no lease expired. Every run verified, except b90c7a6e's last one with OCPP on 6 cores, whose p99 was over 1 s.

| `peak`, with 60,000 chargers | b90c7a6e | ea5b30bf |
|---|---|---|
| Native: change, p99 in ms | 24.8, 10.8, 10.6 | 10.1, 10.5, 11.3 |
| Safety cut, p99 in ms | 16.4, 7.6, 6.7 | 6.6, 7.1, 8.3 |
| Cores | 6.5, 5.6, 5.5 | 5.3, 5.6, 6.1 |
| KiB for each charger | 40.5, 40.3, 41.3 | 46.4, 47.1, 46.6 |
| Native on 4 server cores: change | 156, 41.5, 47.4 | 34.2, 83.8, 38.9 |
| Safety cut | 86.8, 23.7, 26.0 | 17.4, 35.2, 20.4 |
| KiB for each charger | 45.6, 45.1, 44.5 | 65.9, 67.3, 67.9 |
| OCPP 1.6: change | 125, 13.1, 14.4 | 11.9, 19.3, 12.6 |
| Safety cut | 56.0, 7.3, 13.1 | 7.1, 13.4, 7.7 |
| Cores | 8.5, 7.6, 8.0 | 6.7, 7.7, 6.9 |
| KiB for each charger | 66.8, 66.4, 66.3 | 90.7, 103.7, 91.7 |
| OCPP 1.6 on 6 server cores: change | 500, 918, 1,171 | 429, 72.5, 43.5 |
| Safety cut | 142, 243, 142 | 97.5, 41.3, 23.0 |
| KiB for each charger | 70.8, 70.2, 70.8 | 127, 129, 124 |
| `vcpu_wait_s` of the four workloads | 1,038, 7.9, 7.1 | 4.0, 141, 3.2 |

The cost is memory: 15% more with native chargers, 38% with OCPP, and 48% and 80% on few cores. The 429 ms with OCPP on 6 cores came on a quiet host, so that tail is smaller but not gone. It was not traced.

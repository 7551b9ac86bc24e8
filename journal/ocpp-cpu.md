# OCPP on six cores, with a CSMS, and the cost of a frame

## Problem

`peak --protocol ocpp1.6 --server-cpus 6` had a median of 21 to 34 ms, but a p99 of over 2 s in two runs of three. The slowest changes waited in `release`. The target is 50 ms, and 25 ms for safety cuts.
No run with OCPP had had more than 60,000 chargers, and none under load a CSMS.

*EPYC* below is a quiet virtual machine with 32 cores. *Xeon* is five cores of a shared one, three of them for the servers. Tails there say little, so it served for CPU figures. *Steal* is the time for which the host delayed all processors in a run.

## Nothing stalls: the first seconds do not fit

We had expected a lock or a timeout. But all slow changes are in the first six seconds, in which the six cores have no idle time. `peak` then sends 40,000 frames a second, against a mean of 23,000,
since few priorities have been set yet. An increase waits for two passes through the backlog, which is why it shows as `release`.

These are alternating runs of 30 s on the EPYC, on new seeds, with under 2.5 s of steal.

| Build | Convergence p50; p99; cut p99, ms | p99 of the first seconds, ms | Idle cores in them | Cores of gateways; controllers |
|---|---|---|---|---|
| b90c7a6e | 31; **2,538**; 596 | 3,902, 3,588, 3,308, 2,679, 1,890, 1,131, 493, 126 | 0 for six seconds | 2.48; 1.47 |
| | 20; 191; 78 | 479, 89, 94 | 0.2 to 0.6 | 2.34; 1.32 |
| | 21; **2,233**; 518 | 3,296, 2,846, 2,896, 2,316, 1,637, 825, 81 | 0 for five seconds | 2.34; 1.43 |
| 518ea461 | 18; 171; 66 | 465, 213, 198, 61 | 0.3 to 0.4 | 2.15; 1.30 |
| | 18; 59; 31 | 69, 79, 60 | 0.3 to 0.4 | 2.19; 1.28 |
| | 20; 71; 38 | 87, 59, 89 | 0.2 to 0.4 | 2.26; 1.36 |

So 5% of CPU separates a p99 of 2 s from one of 60 ms. The two slow runs violate P4, and the others verified. After the first seconds, the worst ones are mostly those with a collection in a gateway.

## Where a gateway's time went

`perf` at 518ea461 on the Xeon. The [limit](time-accounting.md#method) is 13 µs for a frame out and in.

| | Native, 60,000 chargers | OCPP 1.6, 30,000 chargers |
|---|---|---|
| CPU for each frame sent | 31 µs | 80 µs |
| System calls; `sendto` among them | 43%; 23% | 21%; 12% |
| The runtime's scheduler, with its system calls | 14% | 7% |
| Collections; allocation | 5%; 5% | 14%; 8% |
| Allocated for each frame sent | 1.1 KB | 4.4 KB, a third of it the connectors and the handover |
| Lookups by connection id | 5% | 2% |
| Prefetching | 3% | 5% |
| The session: `Step`; `HandleMessage` | | 16%; 8% |

With a warm cache, a session takes about 10 µs for a grant and its answer. The rest is cache misses and the kernel.

## Changes

| Change | Own gain |
|---|---|
| **Repeated details.** A session builds its connectors and handover in reused memory, and keeps the previous messages if their encoding is equal. The gateway then leaves them out, and the controller puts its previous ones back | One pair on the Xeon: gateways 0.73 to 0.68 cores and controllers 0.50 to 0.44, while the unchanged simulators went from 0.67 to 0.71. 4.5 to 3.1 KB for each frame. One run on the EPYC, with all rows of this table: 113 to 80 MB/s |
| **Prefetched routes.** Package `idmap` reads one cache line for a connection id, and a batch requests all its routes first | In the native profile, map lookups and the router's first reads fell from about 9% to 4%, and prefetching rose from 3.5% to 5.5%. Whole runs do not resolve that |
| The usual `Accepted` reply skips the JSON decoder | At most the 3% that parsing took. Not measured by itself |
| [More headroom for the heap](collector-headroom.md) | With the rows above, on the EPYC: `GOGC=250` gave **17; 42; 22 ms** and a quarter of the collections. Without it, 22; 335; 73 ms, but that run had 6 s of steal against 0.8 |
| One event loop in a simulator instead of four | **Not a server's gain.** Paired: 0.813 against 0.894 cores while the CPU is scarce, and 0.638 against 0.627 while it is not. That was one loop without its workers |

[An earlier entry](cache-misses.md#not-built) rejected a short acknowledgement, because each field would have to track its changes. Comparing the result needs no such tracking.
A controller announces the field with each ping, so gateways and controllers of either release work together.

## Result

These are runs of 30 s on the EPYC with `--server-cpus 6`, with all of the above and the other roles' changes of the same time. Each verified. They ran on another machine than those of 518ea461, and did not alternate with them.

| Protocol, seed | Steal, s | Convergence p50; p99; cut p99, ms | p99 of the first ten seconds; of the last ten | Cores: gateways; controllers; all servers | KiB a charger |
|---|---|---|---|---|---|
| 1.6, 9437 | 4.2 | 21; 106; 47 | 43 to 187; 25 to 58 | 2.18; 1.38; 5.12 | 133 |
| 2.0.1, 1693 | 8.9 | 19; 72; 39 | 36 to 113; 23 to 41 | 2.07; 1.28; 5.00 | 118 |
| 1.6, 32351 | 1.2 | 18; 51; 23 | 37 to 75; 23 to 55 | 2.04; 1.25; 4.89 | 128 |

**The target is missed.** Only the run with the least steal came to it, and the larger headroom has doubled the memory. For a grant, a gateway takes 85 to 95 µs instead of 95 to 98, which is less than the Xeon suggested.

In each of our three sets of runs, the first was the worst, and it was also the first on its virtual machine. The host probably maps that memory on first use. The larger headroom adds to this: on the Xeon,
the gateways took 2,000 page faults a second through the first 18 s, until their heaps had reached their new size.

## What failed

*Paired* means that half of the processes of a role had the change, and a second run swapped them. That resolves about 2%, where two whole runs differ by 15%.

| Attempt | Result |
|---|---|
| Up to 66 frames written by the receiving goroutine while the CPU is scarce, instead of waking a writer above 16 | Paired: 0.598 against 0.596 cores. It is the commit "Write more frames on the receiving goroutine while CPU is scarce" |
| Huge pages for the heap, by `madvise` | Paired: native gateways 0.549 against 0.556, and OCPP 0.774 against 0.778. We did not check how many pages the kernel merged |
| Profile-guided optimization, with profiles of all roles | Server cores 2.22 and 2.32 against 2.26 and 2.28, and 80 s more for a build |
| `GOGC=off`, to see the tail without collections | Worse, with a p99 of 94 ms against 43 for `GOGC=300`, probably because each fresh page is a fault. A build ran beside it |
| `crypto/tls` for the records | [5 to 8% more](tls-records.md) |
| Fewer allocations for a profile and its message id | Not built. They are about 2% of a gateway |

## With a CSMS

`bench billing` has at most 10,000 chargers. So we ran `peak` with `--csms`, through a patch that is not kept. Each gateway had its own CSMS process on loopback, without TLS, which accepted every call and checked nothing.
All of them were killed after 15 s of 45, and started 10 s later.

**The outage broke first.** Each charger dialled again by its own backoff, from 0.5 s on, and pinged its charger before each dial. That was a third of the gateways' CPU in the whole run.
A gateway now paces all redials together: 1,000 a second, 250 with a scarce CPU, and 20 while none is answered. A charger that waits for an `Authorize` goes first.

| 21,000 chargers on the Xeon | Worst second from the outage on, p99 | Gateways in the outage | Connections 5 s after its end |
|---|---|---|---|
| Before, two runs | **4.3 and 4.3 s**, which violates P4 | 1.2 to 1.7 cores | 20,500 and 20,200 |
| Paced, one run | 145 ms | 0.4 to 0.8 cores | 4,100, and 16,900 after 20 s |

The price is that slower return, during which billing messages go through the outbox.

**150,000 chargers** on 18 gateways ran once on the EPYC, with paced redials and 12,500 changes a second. Connecting took 57 s.

| | Before the outage | In it | While the outbox drained |
|---|---|---|---|
| p99 of each second, after the first three | 41 to 103 ms | 69 to 192 ms | 72 to 404 ms |
| Cores of the stores | 1.8 to 3.7 | 3.3 to 3.9 | 3.3 to 6.0 |

The whole run had a median of 38 ms, a p99 of 309 ms, and 99 ms for cuts. The servers used 15.6 cores and 95 KiB a charger, and the simulators 8.0 cores, so the machine holds little more.
**It did not verify:** one charger [stayed below its target](bugs/late-sample-lowers-vehicle.md). The run was not repeated after that fix.

Two further limits follow from the second connection of each charger. We found them by reading, and the run avoided both. The default of `--max-connections` now leaves a file for it.
And a machine has 28,232 ports for one CSMS address by default, so the guide names that setting, and a charger's status shows the lack.

## 360,000 native chargers

**Missed.** `peak --scale 6` ran twice on the EPYC. The second run had 176 s of steal, and we ended it after 225 s without a result. The first had the changes to the gateway, the earlier headroom and 19 s of steal:

| | |
|---|---|
| Connecting | 96 s, and **leases expired meanwhile**, so the run does not verify |
| A change | Not sustained: a median of 2.5 s, of which 2.3 s in the generator, and decide 161 ms. Cuts: 87 ms, and 357 at p99 |
| Cores, and in the kernel | Simulators 9.3 (5.4), gateways 7.2 (4.1), controllers 3.8 (0.6), stores 3.8 (0.9), the generator 1.8 (0.8), api nodes 1.6 (0.6). That is 27.4 of 32, with 82 threads waiting for one |
| A gateway | 50 µs for each of 144,000 frames a second, against a limit of 21 on this processor. System calls 47%, the scheduler 17%, prefetching 8%, allocation and collections 8% |
| A simulator | System calls 50%, the scheduler 13%. A quarter is for the chargers' timers |

## What stands in the way

- **OCPP:** the servers still take 5.0 of six cores, and more in the first seconds. Gateways are 2.1 of that, 0.8 in the kernel. No other item of theirs is above 11% but the session's `Step`, with 17%.
  A grant and its answer read 7 KB of a session twice. A smaller session, or its cold fields behind a pointer, is what is left to try.
- **Native:** the kernel takes 29 µs of a gateway's 50 for a frame, and more in the simulator: 9.5 cores at 360,000 chargers. Over loopback each sender also runs its receiver's TCP stack and wakes its thread, which a real gateway does not.
  All the user code of gateways and simulators is 7 cores, and its profile is flat.

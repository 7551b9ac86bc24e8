# More chargers for each gateway

## Problem

In `peak` with 19,800 chargers on three gateways (Xeon, 8 cores, one run each), the gateways of `e053406b` used 0.54 cores and 30 KiB a charger with the native
protocol, and 1.68 cores and 89 KiB with OCPP 1.6. The aim was half of both. The memory figures include the binary's 51 MB in each process, which is 7.7 KiB of each.

| Of one gateway, by `perf` and heap profiles | Native | OCPP |
|---|---|---|
| CPU for each frame sent | 52 µs | 139 µs |
| The kernel's send to the charger | 17% | 7% |
| The scheduler and `sysmon` | 28% | 23% |
| Voluntary context switches a second | 3,800 | 10,400 |
| The session's logic; JSON within it | | 28%; 9% |
| Live heap for each charger | 10 KiB, 7 of them held by `crypto/tls` | 26 KiB: 8 in two `bufio` buffers, 7 in `crypto/tls`, 6 in the session |
| Stacks for each charger | | 16 KiB |

**Roofline.** A `sendto` over loopback, which also runs the receiver's TCP stack, took 7.5 µs, and a `recvfrom` with its share of the poll about 3 µs. With AES-GCM that is about 12 µs for
a frame and its answer, or 0.4 cores for the 31,000 a second of 60,000 chargers. A connection needs two AES-GCM states of 768 bytes, and a standby session a third.

## Changes

A row is one run of 15 s before and after, unless it says otherwise. Rows have different loads, so they do not add up.

| Change | Own gain |
|---|---|
| OCPP on the event loop, with inline writes and one queue of deadlines; TLS 1.3 records without `tls.Conn` (`fee0ad0e`) | OCPP: 1.68 to 1.19 cores, 89 to 35 KiB, 10,400 to 3,100 switches a second. Native, which got only the records: 30 to 21 KiB, and the same CPU |
| One home gateway for each depot (`19e039fd`), in the simulator and the guide | Native, 30,000 chargers on six gateways: gateways 0.83 to 0.75 cores, controllers 0.56 to 0.51. OCPP on three: 1.19 to 1.08. See below for faults |
| OCPP: no heartbeat to the gateway's own session, no copy of its `Status`, two calls and the frame without reflection (`a642d440`) | 6.1 to 3.6 KB and 75 to 43 allocations for each answer. In the profile, writing a profile fell from 7.4% to 2.6%, the copy from 3.1% to 0, and parsing a frame from 4.5% to 3% |
| The sweep reads a claim's reachability from the claim | It was 4.4% of a native gateway whose CPU is scarce |
| Standby datagrams on the event loop | One goroutine, its timer and its ordinary system calls less. Not measured by itself |
| Reads follow the [batching policy](adaptive-batching.md) | With 60,000 chargers on three server cores, the scheduler is 10% of a gateway instead of 28%. That includes the batches of the other roles |
| Up to three goroutines share a large batch of OCPP reads | `flip`, 12,000 chargers on two gateways: median 161 to 134 ms, p99 242 to 257, cuts 51 to 27. `e053406b` took 200, 276 and 61 |
| Connections to the CSMS on a second event loop | `bench billing --chargers 6000` on busy cores, with the CSMS up: 77 to 52 KiB of anonymous memory for each charger; `e053406b` had 123. The CPU, 0.4 to 0.5 cores, was within the noise |
| The simulator's timers and datagrams on its event loops | Not a server's gain. See [gateway-overload.md](gateway-overload.md) for its reason |

### A record layer of our own

[gateway-io.md](gateway-io.md) stopped at the 7 KiB that a `tls.Conn` keeps: the parsed certificate, the cloned configuration and two buffers. Kernel TLS would free them, but the kernel
here lacks it, and a gateway cannot require it. `tlsrecord` does what kernel TLS does: `crypto/tls` runs the handshake, and the connection continues on the traffic secrets from its key log.

- `crypto/tls` is fed one record at a time, so it has read nothing beyond the client's `Finished`, and the inbound sequence number is 0.
- The outbound one depends on when tickets were sent. So `crypto/tls` seals one more record, which is never sent, and we find the number that opens it. That also checks our key derivation in every handshake.
- The tests run it against `crypto/tls` and against OpenSSL, with all three cipher suites, padding and key updates in both directions.
- **TLS 1.2 keeps its `tls.Conn`,** on the same event loop, because `crypto/tls` logs no secret for a resumed session of that version. Such a charger costs those 7 KiB more. The simulator's use TLS 1.3.

### WebSocket without a goroutine

`coder/websocket` needs a blocked reader and two buffers. `gobwas/ws` has the upgrade, the header's checks and the mask as plain functions, so `wsconn` only assembles messages.
The limits that used to block the reader (the byte rate, and the permits for large messages) pause the socket instead, and a temporary goroutine waits. So does any message that is
compressed or above 4 KiB, so that no connection holds the loop for a millisecond. The upgrade request to a CSMS is written with `net/http`,
because `ws.Dialer` refuses a subprotocol in other letter case, which the earlier library accepted.

### One home for each depot

`storm` for 12 s and `outage` for 44 s, with 60,000 chargers on 32 EPYC cores, alternating, three seeds. All twelve runs verified. The host delayed the virtual CPUs for 3 to 26 s in the runs without
homes, and 3 to 8 s in those with them. Figures are ms at p99. Both builds were later ones that differed only in the homes; the losing design is in the parent of `19e039fd`.

| | Chargers dealt over all gateways | One home |
|---|---|---|
| `storm`: recovery | 683, 557, 610 | 591, 587, 585 |
| `storm`: convergence; cuts | 307, 239, 301; 178, 35, 41 | 166, 154, 132; 102, 21, 29 |
| Gateway frozen: convergence | 114, 117, 117 | 138, 119, 100 |
| Gateway cut off | 119, 114, 114 | 42, 14, 88 |
| Gateway killed | 126, 131, 130 | 91, 126, 103 |
| Controller frozen: convergence; cuts | 543, 522, 562; 361, 392, 295 | 467, 466, 549; 441, 345, 361 |
| `outage`: cores of the gateways; of the controllers | 2.70, 2.98, 2.91; 1.67, 1.85, 1.81 | 2.26, 2.23, 2.23; 1.32, 1.32, 1.31 |

Standby sessions are still spread over all gateways, so a failed gateway's depots are too. OCPP chargers have no such session: a failure then silences a few whole depots instead of a part of each. That was not measured.
The simulator orders depots by a hash before it cuts the fleet into equal ranges. Otherwise the workloads' busiest depots would share a gateway, or each gateway would meet only one controller.

## Wrong guesses, and what was not built

- **Homes would remove most wake-ups.** They removed 8%. Periodic statuses and probes keep the reader waking about once a millisecond, whatever the changes do.
- **JSON is the cost of OCPP.** It was 9%. The profile is flat, and mostly cache misses on 12 KiB of state that was last used seconds ago.
- **Deriving a standby session's cipher for each datagram** would save 11% of the live heap and add a third to the allocation rate. By that estimate it is no better than collecting more often. [It was built later](cache-misses.md), since that allocation fits into the least headroom.
- **A `Status` that omits what has not changed** could save about 8% of an OCPP gateway. Every field of the handover would need to track its changes, and a mistake would lose billing data.

## Result

`peak` for 12 s with 60,000 chargers on 32 EPYC cores, alternating, seeds 420300 to 420302. The host delayed the virtual CPUs for 1 to 47 s in each set of runs. "After" is `60ca5619` with the
other roles' changes of the same time, among them a smaller heap headroom. Memory includes 5 KiB of the binary.

| | `e053406b` | After | Aim |
|---|---|---|---|
| Native: gateways' cores | 2.48, 2.39, 2.30 | **1.78, 1.75, 1.73** | 1.2, with scarce CPU |
| KiB for each charger | 30.2, 30.1, 29.5 | **16.7, 17.0, 16.6** | 12 |
| Convergence; safety cut, ms at p99 | 14.5, 12.0, 11.7; 8.1, 8.6, 7.7 | 11.7, 11.4, 11.2; 7.8, 6.9, 7.3 | 12; 8 |
| The simulators' cores | 2.22, 2.14, 2.03 | 1.50, 1.50, 1.49 | |
| OCPP: gateways' cores | 7.55, 7.88, 7.67 | **3.80, 3.85, 4.03** | 3, with scarce CPU |
| KiB for each charger | 89.9, 86.4, 88.0 | 30.8, 30.6, 30.9 | 30 |
| Convergence; safety cut | 20.3, 16.8, 14.9; 14.1, 11.0, 9.4 | 15.7, 18.1, 17.4; 10.3, 11.4, 10.8 | 30 |
| OCPP with `--server-cpus 6`: gateways' cores | Not run | 2.69, 2.65, 2.80 | 3 |
| Convergence; safety cut | | **4,460, 3,862, 5,339; 862, 935, 1,232** | 50; 25 |

**Six cores do not hold OCPP's `peak`,** and those three runs violate P4; all others verified. The cores are saturated: gateways 2.7, controllers 1.9, stores 1.0 and the api 0.3, and the
routine changes queue. With scarce CPU, native gateways took 0.88 Xeon cores in one run with `--server-cpus 3`, which was saturated too. That is 2.2 times their roofline.

## What stands in the way

- **Native:** with scarce CPU, a third of a gateway is the system calls on chargers' sockets, so the rest cannot fall by more than a factor of three. No other item exceeds 7%.
- **OCPP:** a `Status` is 2.4 KB of objects, built for each answer. Building, encoding and collecting it is about a quarter of the gateway. The controllers, which decode it, take 0.9 cores more than with native
  chargers. A short acknowledgement beside the full `Status` seemed the next step toward six cores, but [cache misses](cache-misses.md) were the larger cost.
- **Native memory:** of 6.9 KiB that are live, 2.3 are three AES-GCM states. The binary and the collector's headroom are the other 10.
- **Each gateway holds the ids of the whole fleet,** about 130 bytes each. That is 0.8 KiB for each of its own chargers with six gateways, and 8 KiB with sixty.
- **A relay to a CSMS** still has one sleeping goroutine, which dials again when the connection ends.

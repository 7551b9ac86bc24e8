# Faults on separate machines

Local chaos runs share one kernel, one clock and one page cache. They cannot drop unsynced writes, and
their partitions are proxies. These runs check the promises without those limits.

## Setup

21 virtual machines: five stores (2 cores each), two controllers (4), six gateways (4), two api nodes (2), and
six machines (4) with one simulator and one generator each. Every link crossed the network, which was a tunnel
in user space with a round trip of 2 ms or more. It drops packets past about 90,000/s on a machine. The open-file
limit was 20,000. The load was `peak` at scale 1: 60,000 chargers and 5,000 changes/s. Each history was verified
whole, read-back included.

## Results

| | Partitions | Power, pauses, disks |
|---|---|---|
| Seed, build | 302, a98f7ba with the heartbeat and resend changes below | 303, 5421ce8 |
| Duration, events | 370 s, 18.3 million | 320 s, 18.7 million |
| Acknowledged writes, failed writes | 1,848,817, 0 | 1,599,856, 0 |
| Violations of P1 to P5 | 0 | 0 |
| Expired leases | 0 | 0 |
| Convergence outside faults: p50, p99, max | 32, 84, 164 ms | 30, 77, 152 ms |
| Clock error | 6.4 ms | 5.5 ms |
| Packets/s on a gateway or simulator: means, peak | 17,000 to 27,000, 90,000 | 19,000 to 24,000, 61,000 |
| Packets that the tunnel dropped | 13,700 | 247; a power loss ended that machine's counters |

The worst p99 of a second's changes around each fault:

| Fault | Convergence |
|---|---|
| Each store isolated for 3 s; the leader three times | 0.5 s |
| Two stores cut off from the other three, twice | 0.5 s |
| Two stores cut off one way, three times | 0.7 s |
| A controller cut off from the stores for 33 s | 0.9 s; 0.5 s when its depots returned |
| A controller cut off from the gateways for 33 s | 3.5 s; 0.5 s |
| A controller that receives nothing for 33 s | 1.4 s; 1.0 s |
| Two gateways cut off from the controllers for 33 s | 6.3 s |
| Two gateways isolated for 33 s | 12.6 s, of which 7 s is the chargers' silence timeout |
| A gateway that receives nothing from chargers for 33 s | 8.3 s |
| Power loss of each store in turn | 0.5 s |
| Power loss of two stores, twice | 0.8 s |
| Power loss of all five, restarted after 2 s | 3.6 s, with no manual step |
| The leader alone paused for 5 s, twice | 0.7 s |
| Each store's disk limited to 20 operations/s for 4 s | 0.3 s |
| A controller paused for 33 s | 0.9 s; 0.8 s |
| Power loss of a controller, a gateway and an api node, each restarted after 3 s | 0.8 s, 4.9 s, 0.7 s |
| A store's machine destroyed, and replaced with an empty disk | 0.2 s; it rejoined by itself |

A power loss dropped unsynced writes and closed no connection, and the restart cleared the runtime directory.
Chargers do not return to a gateway that has recovered. The gateway faults therefore filled some gateways to their
open-file limit, which refused 10,744 connections. Those chargers went on to the next gateway.

## With the second path

The same layout with seed 9401, at 02edc5f, with REST over TLS. The 420 s were verified whole: 28.5 million events, 2,102,038 writes, none failed, and no expired lease. P1, P2, P3, P5 and P8 held.
**P4 was violated:** changes outside faults had a p50 of 34 ms and a p99 of 5.6 s. The clock error was 8.1 ms.

| Fault | Worst p99 of a second |
|---|---|
| Two stores cut off for 4 s; two others one way | 0.6 s; 0.9 s |
| A controller cut off from the stores for 33 s; from the gateways for 8 s | 1.2 s; 1.1 s |
| A gateway isolated for 33 s | 0.2 s |
| 30% loss on all charger links for 15 s | 2.6 s |
| 10% loss between the stores for 8 s | 1.6 s |
| Power loss of a gateway, a controller, an api node | 0.7 s, 1.0 s, 0.6 s |
| Two stores, a controller and two gateways cut off from the other servers for 10 s | 7.4 s |
| Power loss of two stores, a controller and a gateway, with 5% loss on charger links | 1.2 s |
| Power loss of all stores, restarted after 2 s | 7.5 s, and over 1 s for 20 s |
| The same, with a controller cut off from the gateways and 10% loss | 10.3 s, for 16 s |
| Power loss of all stores, both controllers and a gateway | 11.9 s, for 26 s |

Only the last three are slow beyond the 5 s that P4 allows after a fault. The stores agreed on the best log within 1 s of their start, but reported a leader only 3 to 6 s later, having replayed their logs on 2 cores.
The generators, with about 500 connections in all, then needed the rest to send their backlog; their send lag reached 10 s. At 5421ce8 the same fault took 3.6 s. **This is not fixed.** More frequent snapshots would shorten the replay, and cost latency at peak.

A run of 150 s with seed 9402 checked the [takeover fix](scale-out.md#killing-one-of-16) at 1201487 with five of these faults. The three of a controller took 0.9 to 1.0 s, and the power loss of all stores 6.9 s,
which **again violates P4** (1.6 s outside faults). Its 11.3 million events have no other violation, no failed write and no expired lease.

The partition with two gateways took 10.9 s, its whole length. One charger in 15 has both of its paths through those two, which is the likely cause.

## Packet loss between chargers and gateways

The [first attempt](#the-first-attempt) collapsed under packet loss, and the product added to it. To reproduce that
(seed 301, 75 s), all charger links lost every packet for 2.5 s, and later 30% of them each way for 15 s. Each column is one run,
and none has a violation.

| | a98f7ba | Heartbeat and resends | Also `TCP_USER_TIMEOUT` (5421ce8) |
|---|---|---|---|
| Reconnects | 9,722 | 970 | 1,162 |
| Grants that repeat a limit, per second | 8,215 | 7,092 | 7,079 |
| Frames to chargers | 2.37 million | 2.78 million | 2.78 million |
| Gateway cores | 2.60 | 2.55 | 2.61 |
| Convergence p99, faults included | 4.1 s | 4.3 s | 4.1 s |
| Slowest change outside the faults | 2.7 s | 6.2 s | 0.2 s |
| Expired leases | 1 | 3 | 0 |

**Heartbeat after 3 s instead of 5 s.** The 7 s silence timeout now allows for four TCP retransmissions. That explains the
fewer reconnects, and costs 17% more frames. A longer timeout would cost no frames, but it would delay every
move from a dead gateway, take time from the lease, and need new firmware. It was not built.

**Fewer resends in a congested depot.** TCP already retransmits a grant, and every copy draws an answer. A stall of 3 s now
queues three copies instead of six, and fences count too. That explains the 84,000 fewer repeated grants. The two changes were
measured only together. Peaks fell from 67,000 to 91,000 packets/s on a machine to 49,000 to 75,000. `peak --network lossy` on one machine
then converged in 371 ms at p99, with safety cuts in 251 ms.

**A timeout for the uplink.** Those two did not stop leases from expiring, as had been expected. In all three cases the
charger kept applying grants, while none of its `Status` messages arrived for 29 s. That matches seven doublings of TCP's retransmission timeout.
The working downlink kept the silence timeout from firing. A charger now also leaves a connection on which its data has been
unacknowledged for 7 s. Zero expiries against three is little evidence, so a unit test drops the uplink's segments with a socket filter.

## The first attempt

Seeds 102 (partitions) and 103 (power) ran at about 9f95da5 on 14 machines, installed as in
[deployment.md](../docs/deployment.md) but without systemd. Two machines held all simulators, and three held two gateways each. P1,
P2, P3 and P5 held, but **P4 was violated in both (12.9 s and 3.3 s), and two leases expired.** Only run 103 had
these faults:

| Fault | Convergence |
|---|---|
| All five stores paused for 5 s, by a mistake in the script that was to pause the leader | 5.2 s |
| Stores' clocks stepped by up to 80 min and gateways' by 1 h, and back | 0.3 s |
| A controller's clock 10 min ahead throughout | No effect |

**1. A charger alternated between isolated gateways until its lease expired.** Both gateways of the
partitioned machine accepted it and closed it 2 to 3 s later. A connection of 2 s counts as stable, so the
charger shuffled its list anew each time, and picked the other isolated gateway four times in a row. One
gateway per machine, as in the local tests, hides this. A gateway that has reached no controller for 2 s now
closes a new connection within 1 s, so the charger goes on through its list.

**2. The verifier reported 360,570 false P1 violations** with the controller whose clock was 10 min ahead.
The clock error of 125 ms gave it away: that is 600 windows times the drift allowance. Bounds were filed
under the cause's own clock, so opposite bounds lay 600 windows apart. A second pass now shifts each
host's windows. The same history then had a clock error of 5.3 ms and no P1 violation.

**3. Bursts overflow the tunnel.** Both P4 violations come from the first 20 s and 5 s of the run, before any
fault. The likely trigger is the warm-up, whose first caps change most targets at once. One simulator machine
counted 248,000 dropped packets and 293,000 TCP retransmission timeouts. Frames were late enough that 3,600
and 800 chargers hit their silence timeout and reconnected, which adds packets. One of them needed 14 s to
reconnect, and its lease expired. Smaller waves of reconnects follow most moves of depots, which fence 30,000
chargers at once, so a controller's fault cost 3 to 6 s. With the chargers' links on loopback, the same
load converges in 44 ms ([scale-out.md](scale-out.md)).

Spreading the links over more machines removed the overflow: before its faults, run 301 converged in 52 ms on the unchanged
build. The layout with two simulator machines was not repeated.

## `TCP_USER_TIMEOUT` between nodes

Streams between nodes had a user timeout of 5 s, so that a connection deep in retransmission backoff would be replaced. We had assumed that
it counts only unacknowledged data. Linux also counts the time with a closed window: a follower that was stopped for 12 s while it received
a snapshot lost the transfer after about 6 s. Now the transfer survives that pause.

| Option | Result |
|---|---|
| A longer timeout for snapshots only | Not built. A controller that loads a large assignment stops reading too. |
| A goroutine that always reads | Not built. It needs an unbounded buffer or flow control of its own, and adds a hand-off to each message. |
| Read `TCP_INFO` twice a second, and count only unanswered segments and window probes | Chosen. With all packets dropped, the stream ends after 5.5 s, whether the window is open or closed. |

The other uses stay. gRPC sets the option on its own connections, whose reader never stops. A charger should leave a gateway that reads nothing for 7 s.
A peer that is frozen, and so sends no pings either, still loses a stream after 15 to 20 s.

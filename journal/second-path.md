# A second path around a silent gateway

## Problem

`failover` fails only stores and controllers, and `storm` closes sockets. The `outage` workload also freezes and cuts off
gateways. At `bf222f8` ("Add the outage and schedule workloads"), whose grant path is that of `f5d0639`, a change took 6.9 s
behind a frozen gateway, 3.2 s behind one that was cut off and 3.7 s at a controller that was cut off. The last two are only
as short as those faults, which last 3 s.

Heartbeats that would let chargers notice in 300 ms cost 200,000 frames/s. A controller has only a few gateways, so it can
ping each of them 25 times a second for nothing. It then needs another way to the charger.

## Two candidates

Both use the same selection of paths (`controller/core/paths`, `charger.Paths`), and differ only in the transport.

- **A standby TLS connection**: `5fc675b`, "Carry the standby session over a second TLS connection".
- **Authenticated datagrams**: its parent `299d811`. As in NTS, the TLS connection provides a key and a ticket that every
  gateway can open. Unlike NTS, the gateway keeps a session: it must know the charger's address, and the charger must keep a NAT's mapping alive.

60,000 chargers on an idle 32-core machine, alternating, with the same seeds. Each figure is one run.

| | Standby connection | Datagrams |
|---|---|---|
| Gateway and simulator processes, at 20,000 open files each | 12 and 12 | 6 and 6 |
| `peak`: server memory per charger | 61 KiB | **40 KiB** |
| `peak`: server CPU | 6.2 cores | 6.1 cores |
| `peak`: MB per charger per day | 6.9 | 9.1, with needless handshakes (see below) |
| `outage`: convergence with a gateway frozen, cut off, killed | 149, 117, 118 ms | 175, 146, 260 ms |
| `outage`: safety cut, the same | 39, 32, 35 ms | 35, 36, 36 ms |
| `storm`: recovery | 2,263 and 1,900 ms | **1,317 and 1,594 ms** |
| `storm`: safety cut | 1,101 and 842 ms | 542 and 613 ms |

The connection is somewhat quicker around one gateway, which there holds half as many chargers, and it passes firewalls that
block UDP. It misses the memory target of 50 KiB. In a storm a tenth of the affected chargers lose both gateways, and need a handshake
where a datagram needs one round trip. Datagrams stay. A charger whose network blocks them behaves as it did before.

Datagrams as the only path would also remove the connections' memory. They would make UDP a requirement, so that was not built.

## Decisions

- **Nothing is sent when a gateway goes silent**, except the frames that were unanswered. A frame to each of its chargers would make every false alarm
  a burst. A plug event takes both paths instead.
- **Every other resend takes the session.** That covers a gateway that answers pings and has lost its chargers' side, at no further frame.
- **The ping is echoed**, so a link that fails in one direction counts as silent. A late check counts as one period, so a starved controller does not blame its peers.
- **The failure domain defaults to the kernel's boot id.** Containers on one machine have different host names, and cloned machines share `/etc/machine-id`.
- **A lost connection is replaced after 1 to 5 s, at home.** The handshakes were 17 of a storm's 42 core-seconds ([storm.md](storm.md)). The same rule returns the load to a restarted gateway.
- **Depots return to a controller in steps** of 1,000 chargers, from 2 s after it joins. A delay alone was tried before and reverted, because the later move stalled changes.

## What went wrong

- **An old Status anchored a lease.** A new owner may first get the last Status of a standby session. It granted from that anchor, with 12 s left,
  and five leases expired in a run of 36 s. Such a Status now starts the fence and anchors nothing.
- **A copy of the latest Status opened a session.** After a takeover the owner could not tell that session from the abandoned one, and changes took 2.6 s. It is now a new Status.
- **The path fed an overload.** On a machine that lost 4 to 5 cores to other tenants, a storm took 4.3 s to recover, against 2.7 s before the second path (with 2 cores lost), and
  changes in a rolling restart took 12 s. A timeout of 100 ms made chargers replace sessions that were only slow. Each lost path cost five frames at once,
  200,000 in a storm. And a draining gateway's chargers moved to the next one to drain. "Keep the second path from adding to an overload" changed all three together.
- **Simulated chargers left home at start-up**, after a timeout in the simulator's own queue, and returned during the measurement. Every local figure here but the baseline's
  includes those handshakes in its first 25 s. Without them, `peak` at 18,000 chargers fell from 12.3 to 5.2 MB per charger per day, in runs of 15 and 10 s.
- **A busy depot never resends.** Each frame replaces the last one first, so with a gateway cut off from chargers only, changes waited 4.8 s. A third unanswered frame
  now counts like a resend, and frames stay on the session until the connection delivers a Status.

## Results

60,000 chargers, 5,000 changes/s; convergence and safety cut in ms, as the p99 of the worst second. Each column is **one run**, and none had a violation of P1 to P5, a failed
write or an expired lease. The 32-core machine lost 1 to 4 cores to other tenants. The 19 separate machines had a round trip of 2 ms.

| Fault | `bf222f8` | `5f3157d` | The same on `cellular` | Separate machines |
|---|---|---|---|---|
| Gateway frozen | 6,903, 1,323 | 353, 49 | 397, 205 | 145, 39 |
| Gateway cut off from controllers | 3,151, 1,108 | 142, 27 | 350, 162 | 440, 52 |
| Gateway cut off from chargers; from all | | | | 449, 55; 201, 88 |
| Gateway killed, or its power lost | 824, 334 | 167, 29 | 475, 140 | 393, 99 |
| 30% loss at a gateway; 2% from all chargers | | | | 361, 45; 239, 231 |
| Controller frozen | 765, 764 | **985, 899** | 909, **1,081** | 997, **860** |
| Controller cut off from gateways | 3,687, 2,934 | **631**, 435 | 806, 584 | **1,006, 832**; again 709, **727** |
| Controller killed, or its power lost | 551, 468 | 465, 433 | 814, **805** | **1,210, 976** |
| Store frozen or cut off | 415, 342 | 486, 394 | 590, 475 | 561, **521** |
| Api node frozen or cut off | 266, 274 | **619**, 473 | 712, 334 | 336, 372 |

`storm` recovers in 1,152 and 1,235 ms (target 750), with cuts in 293 and 354 ms (target 250), in runs of 12 s. With 40,000 chargers and the whole test bed on six cores,
the start and a storm expired no lease. A rolling restart on `cellular` converges in 0.85 s with 6,000 chargers, but in **2.9 s** with 60,000, where both
controllers restart within a second; its stages have not been measured. Idle chargers use 1.85 MB a day, and the second path adds about 8 KiB of server memory for each.

## What remains: the takeover

The gateway's faults are met. Nearly every miss above includes a takeover of 30,000 chargers. In the history of one, on a starved machine, the first fence was answered 200 ms after
a kill and 420 to 480 ms after a freeze or a partition. The fences then took 300 ms or more, at 100,000 a second at best. A fence and its answer cost about
25 µs on each side, so even 32 idle cores need 50 ms, and 150 ms with the threads that the gateways and simulators have.

Fences under a pending safety cap use the safety lane, with no gain that these runs show. The likely reason, not verified, is that the backlog is not in the lanes: it waits in the
streams' buffers and at the simulators, in order. Untried: attaching and fencing depots with a pending cap first and pacing the rest, and a third controller, which makes each takeover smaller.

## A third controller

One run each of `outage`, at 60,000 chargers, on a host that withheld 5 to 10 of its 32 cores. A frozen controller, convergence and safety cut in ms:

| Variant | Fences answered within | Worst second |
|---|---|---|
| Two controllers | More than 800 ms | 2,367, 1,714 |
| Two, with the first renewals 0.5 to 1.5 s after the takeover | 500 ms | 1,019, 911 |
| Three controllers | 250 ms | 519, 334 |

No renewal was sent until nearly all fences were answered, in any variant, so the guess that renewals delay the fences was wrong. One successor is the limit:
with three controllers each of two gets 10,000 chargers instead of one 30,000. At `peak` the third costs 0.16 cores (6.78 against 6.94, one pair), so the deployment guide
now asks for it above 40,000 chargers. One `storm` recovered in 1,077 ms with two and 1,870 ms with three, where a tail of replaced standby sessions decided.

A controller that is stopped now hands its depots over in steps of 1,000 chargers, as a returning one takes them. In a rolling restart the last controller owned most of
the fleet and gave it up at once.

## The rolling restart

`chaos --scenario rolling-restart --scale 1 --network cellular`, one run each, beside other tests:

| Build | Worst second of the controllers' restarts | Of the gateways' |
|---|---|---|
| Controllers hand over in steps | About 400 ms | 3,074 ms |
| Gateways also drain at 0.5 ms for each connection or session | At most 671 ms | At most 671 ms |

The guess that the controllers caused the 2.9 s was at best half right. A gateway drained in 1.5 s, and its chargers then wait up to 5 s on their standby sessions before
they reconnect. The next gateway drained meanwhile and took that session too. A drain now outlasts the wait, and a restart of all gateways takes 100 s instead of 12.

## A second failure

A charger that waits 1 to 5 s to replace its connection has one path, and probed it every 25 s. If that gateway froze after the first had restarted, cuts took up to 3.5 s.

| Option | Verdict |
|---|---|
| Reconnect at once | Not built. The handshakes were what delayed the cuts in a storm |
| A second session in place of the connection | Not built. It costs the least traffic, but the firmware, the gateway and the owner each know one session |
| The owner sends through a third gateway | Not possible. The charger's NAT has no mapping for it |
| **Probe the only path every 300 ms, from 1 s after the loss and for at most 15 s** | Chosen. Cuts took at most 0.49 s, in one run each with two and three gateways and 180 chargers |

By calculation that adds about 7 probes to the handshake of each charger of a failed gateway. In three alternating runs of `storm --scale 0.15` on 4 shared cores, the recovery took 499, 555 and 676 ms before, and 756, 506 and 771 ms after.
The probes start later than that. A storm at full size was not measured. On a saturated host, starved gateways needed 7.9 s before and 9.0 s after, in one run each.

Two gateways that go silent together leave the owner no way to the charger, so only the charger can notice. To do so within a second, each must exchange a frame about three times a second at all times:
200,000 frames/s for 60,000 chargers, and over 10 MB a day for each instead of 1.85. That stays a known fault. So does the time in which the chargers of two gateways look for the one that has returned.

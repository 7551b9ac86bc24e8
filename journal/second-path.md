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
| `peak`: MB per charger per day | 6.9 | 9.1, see below |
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

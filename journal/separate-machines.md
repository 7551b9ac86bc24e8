# Faults on separate machines

Local chaos runs share one kernel, one clock and one page cache. They cannot drop unsynced writes, and
their partitions are proxies. These runs check the promises without those limits.

## Setup

14 virtual machines, installed as in [deployment.md](../docs/deployment.md): five stores (2 cores each),
two controllers (4), three gateway machines (4), two api nodes (2), and two machines (8) with the simulators
and generators. The load was `peak` at scale 1: 60,000 chargers and the full 5,000 changes/s. Each
history was copied to one of the machines and verified whole, read-back included. The build was 9f95da5 or
a few commits later.

- systemd did not run there. A script ran each unit's `ExecStart` as the unit's user.
- The open-file limit was fixed at 20,000, so each gateway machine ran two gateways.
- The network was a tunnel in user space with a round trip of 3 ms or more. Its process took half a core
  on a simulator machine, and its queue of 2,000 packets overflowed in bursts.

## Results

| | Partitions (seed 102) | Power, pauses, disks, clocks (seed 103) |
|---|---|---|
| Duration, events | 290 s, 16.5 million | 300 s, 16.4 million |
| Acknowledged writes, failed writes | 1,449,602, 0 | 1,496,954, 0 |
| Violations of P1, P2, P3, P5 | 0 | 0, after finding 2 |
| P4 `p99` outside faults | **Violated: 12.9 s** | **Violated: 3.3 s** |
| Expired leases | **2** | 0 |
| Convergence p50, clock error | 53 ms, 6.1 ms | 46 ms, 5.3 ms |

The worst p99 of a second's changes around each fault:

| Fault | Convergence |
|---|---|
| Each store isolated for 3 s; the leader three times | 0.6 s |
| Two stores cut off from the other three, twice | 0.5 s |
| Two stores cut off one way, four times | 0.6 s; 6.0 s once, when depots moved |
| A controller cut off from the stores for 33 s | 1.4 s; 2.8 s when its depots returned |
| A controller cut off from the gateways for 33 s | 6.2 s; 4.4 s when its depots returned |
| A gateway machine cut off from the controllers for 33 s | 12.8 s |
| A gateway machine isolated for 33 s | 12.4 s, of which 7 s is the chargers' silence timeout |
| Power loss of one store, three times; the leader twice | 0.6 s |
| Power loss of two stores, twice; the leader once | 0.5 s |
| Power loss of all five, restarted after 2 s | 3.2 s, with no manual step |
| All five stores paused for 5 s | 5.2 s |
| Each store's disk limited to 20 operations/s for 5 s | 0.5 s |
| Stores' clocks stepped by up to 80 min and gateways' by 1 h, and back | 0.3 s |
| A controller's clock 10 min ahead throughout | No effect |
| A controller paused for 33 s | 3.8 s; 4.1 s when its depots returned |
| A store's machine destroyed, and replaced with an empty disk | Below 0.3 s; it rejoined by itself |

A power loss dropped unsynced writes, and the restart cleared the runtime directory. The pause was meant
for the leader alone, but the script's pattern also matched the help text of the `is_leader` metric.

## Findings

**1. A charger alternated between isolated gateways until its lease expired.** Both gateways of the
partitioned machine accepted it and closed it 2 to 3 s later. A connection of 2 s counts as stable, so the
charger shuffled its list anew each time, and picked the other isolated gateway four times in a row. One
gateway per machine, as in the local tests, hides this. A gateway that has reached no controller for 2 s now
closes a new connection within 1 s, so the charger goes on through its list. A unit test covers it; the
partitions have not been repeated since.

**2. The verifier reported 360,570 false P1 violations** with the controller whose clock was 10 min ahead.
The clock error of 125 ms gave it away: that is 600 windows times the drift allowance. Bounds were filed
under the cause's own clock, so opposite bounds lay 600 windows apart. A second pass now shifts each
host's windows. The same history then had a clock error of 5.3 ms and no P1 violation.

**3. Bursts overflow the tunnel.** Both P4 violations come from the first 20 s and 5 s of the run, before any
fault. The likely trigger is the warm-up, whose first caps change most targets at once. One simulator machine
counted 248,000 dropped packets and 293,000 TCP retransmission timeouts. Frames were late enough that 3,600
and 800 chargers hit their silence timeout and reconnected, which adds packets. One of them needed 14 s to
reconnect, and its lease expired. Smaller waves of reconnects follow most moves of depots, which fence 30,000
chargers at once; they explain the seconds in the controller rows. With the chargers' links on loopback, the same
load converges in 44 ms ([scale-out.md](scale-out.md)).

This is not fixed. Real chargers do not share one queue, but a gateway's uplink is shared. Two things in
the product add to the overload: grants are resent on top of TCP's retransmissions, and a heartbeat has
only 2 s of slack before the silence timeout.

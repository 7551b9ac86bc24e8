# A gateway's overload must end with its cause

## Problem

In a run with 600,000 chargers, one machine with six gateways and six simulators lost half of its CPU for 15 s, and had not recovered two minutes later
([time-accounting.md](time-accounting.md)). Each gateway was closing 430 connections and 270 standby sessions a second, and ignoring 450 datagrams.

## Method

`peak` runs on 8 Xeon cores with four gateways. Once all chargers are connected, the processes under test are pinned to one core, of which they need about three quarters. Then 100 busy loops share that core for 15 s.
With two cores and 40 loops nothing collapsed: the chargers must wait for more than the 4 s after which they close a connection. Each figure is one run.

Two cases differ. Real chargers each have a processor, so in the first only the gateways starve, with 48,000 chargers. In the second the simulators starve with them, with 30,000.

## The loops

1. **No request for a standby session succeeded.** A charger replaces its request after 200 to 400 ms, and ignores a late answer. The gateway served requests in order from a full socket buffer, so it answered only
   replaced ones, at 45 µs each, while the kernel dropped up to 65,000 datagrams a second. Sessions stayed at 7,500 of 48,000 for the whole minute.
2. **The gateway took its own delay for the chargers' silence.** It closed a sole standby session 3 s after the owner's notice, while its probe request was still queued or the answer was dropped. That closed 5,700 a second.
3. **Answers to probes waited behind grants,** so chargers gave up paths that worked.
4. **Handshakes did not yield.** Their rate followed the pings, which overtake the queue of frames.
5. **The simulator ran timeouts ahead of unread answers.** Each timer was a goroutine, and thousands of them stood before the one that read the datagrams. Its chargers received almost no grant for 20 s.

## Changes (`433077c6`, `00d38940`)

The reader only stacks a request, which costs 2 µs, and another goroutine serves the newest. A *backlog* is work that has waited for a whole tick. During one, the sole path's clock stops, answers to probes get half of the
output, and handshakes slow down. A backlog of input leaves them 200 a second, because anyone can send datagrams. The simulator fires timers on its event loops, once their input is drained.
The gateway's changes were measured together.

| | Before | After |
|---|---|---|
| Only gateways starve: standby sessions 15 s later | 7,500 | All 48,000 |
| Expired leases | 43,245 | 7,345 |
| Convergence p99 | Changes did not converge by the end, 60 s later | 0.6 s after about 10 s, and then 0.6 to 1.2 s while the handshakes last |
| Simulators starve too: connections 60 s later | 4,500 of 30,000, and falling | All |
| Convergence p99 | Not verified; the simulators received under 800 grants a second | Falls from 42 s to 7 s within those 60 s |

No cap was exceeded in the runs that were verified. Leases expire and vehicles stop in all of them, because a gateway with 1% of a core serves nobody.

## What remains

- **With the simulators on the same core, P4 does not return within a minute.** Nearly all chargers have a path and a lease 20 s after the starvation, but that core is three quarters busy without any handshake, and stays saturated.
  A second run, with the later rule that the handshake rate rises only after a period without any backlog, was no better: 28,900 connections after 60 s, a p99 of 12 to 18 s, and changes that had not converged
  at its end. Its gateways had a backlog before the starvation, and it also listed a simulator's chargers several times on that core. So that rule has no measured gain.
- The run on separate machines has not been repeated here.
- A charger closes a silent connection before it has another. If it kept both until one answers, a stall of a gateway would cost no handshake. That is a change of firmware, and was not built.
- A charger that reconnects elsewhere returns home 5 to 25 s later, with a second handshake.
- **Two frozen gateways** still cost a charger 5 to 11 s. Behind a NAT, only the charger can open a third path, and to notice within a second it must probe twice a second: 120,000 round trips a second for 60,000 chargers,
  four times all of `peak`.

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

## A stall without handshakes

With the simulators on the same core, P4 had not returned a minute later: the p99 was 7 to 18 s. The rule that the handshake rate rises only after a period without any backlog had no measured gain there.
Later runs on EPYC cores, with the same method, showed four more loops:

1. **Every charger closed its silent connection.** 40,000 of 42,000 needed a handshake, and a saturated core serves 400 a second. Now a charger leaves the socket open, and resumes it if a frame arrives first.
2. **The gateway closed 6,000 more itself,** as `owner_unreachable`, because it lost its streams while it had no CPU. For a charger with a second path, that timeout now leaves out the gateway's stalls.
3. **Each late frame took both paths.** The controller now marks such a resend as spare, and a gateway whose frames have waited for 1 s drops it.
4. **The simulator fired late timers before it read their connections.** That is no server's gain.

Each row is one run. The core was 76 to 85% busy before the loops started. Times count from their end.

| Build | Chargers, and who starves | Connections | Convergence p99 |
|---|---|---|---|
| Before | 42,000; gateways | 1,500 after 10 s, and 16,000 after 47 s | 1.0 s after 12 s, and rising to 3.2 s after 47 s |
| 1, 2 and 4, with the frame limit below for native chargers too, and an echo requested at each resumption | The same | All open, but a quarter given up at any time | **Never converged:** 70,000 frames stayed queued |
| 1, 2 and 4 | The same | All after 6 s | Under 1 s after 12 s, and under 80 ms after 17 s |
| The same | 51,000; gateways | All after 6 s | Under 1 s after 12 s |
| With 3 | The same | All after 6 s | Under 1 s after 17 s |
| Before | 27,000; gateways and simulators | 19,000 after 47 s | Never converged |
| 1, 2 and 4 | The same | Over 26,000 | Never converged. This run had a backlog before the loops |
| With 3 | The same | All after 14 s | Under 1 s after 38 s |

The rows with 51,000 chargers and the last two ran side by side on one machine, whose host delayed its processors by 104 s in sum. So only one uneven pair speaks for dropping spare frames. 1 and 2 were not measured apart.

### The frame limit

A saturated OCPP gateway had an empty queue and 2,600 unread sockets of 8,000: its writers outran its reader. Nothing merges in a socket, and a safety cut waits there behind the answer to the previous grant.
A reader that is behind now allows one frame for two reads. With `--protocol ocpp1.6 --scale 0.4 --server-cpus 3`, one run each, at most 128 sockets were unread. The median convergence fell from 260 to 41 ms,
its p99 from 3.0 to 1.3 s, and that of safety cuts from 452 to 98 ms.

The limit first applied to native chargers too, which was wrong. They repeat a `Status` until a grant echoes it, so holding the grants back kept the reader behind for good.

## What remains

- Leases still expire while a gateway has no CPU. OCPP chargers, and firmware that closes a silent connection, still need a handshake afterwards.
- The tests cover each rule, and a [script](#on-real-processes) starves real processes.
- The run on separate machines has not been repeated here.
- A charger that reconnects elsewhere returns home 5 to 25 s later, with a second handshake.
- **Two frozen gateways** still cost a charger 5 to 11 s. Behind a NAT, only the charger can open a third path, and to notice within a second it must probe twice a second: 120,000 round trips a second for 60,000 chargers,
  four times all of `peak`.

## On real processes

`load-starved-gateways-recover` repeats the first method: four gateways on one Xeon core, which 100 busy loops take for 15 s. The other three cores run everything else. Each row is one run, and no cap was exceeded.

| Chargers | The gateways' mean CPU | Expired leases | P4 holds again, after the loops |
|---|---|---|---|
| 24,000 | 0.33 cores | 51 | 3.9 s |
| 42,000 | 0.55 cores | 19,338 | **23 s** |

Both recover by themselves. In the second, the late changes of every second converged together, 21 to 23 s after the loops, so some chargers had no working path until then. That is not traced.

# The path from the controller to the charger

## Problem

[hot-path.md](hot-path.md) covers a rule change up to the controller. From there, each relay stream had a sender goroutine at both ends,
the store session had one, and the gateway handed each answer to a probe to a writer. Two timers hid the cost: 1 ms between a controller's
requests, and 4 ms between the statuses of a gateway that was "busy", which meant four times the frame rate of `peak`.

## Roofline

Shares are from profiles of `peak` with 60,000 chargers, before the change. The floors are estimates. They use 25 µs for waking a thread, 20 µs for a
loopback `send`, and 25 to 30 µs for a frame and its answer ([gateway-io.md](gateway-io.md)).

| Stage | Floor, cores | Measured |
|---|---|---|
| Reconcilers: steps, rules and statuses | 0.15 | In a controller, 18% for steps and 7% for rules and statuses |
| Relay streams: each of 600 commits a second reaches 6 gateways from 2 controllers, and half as many messages return | 0.5, at 45 µs a message | In a controller, 24% for sending, 13% for receiving and 13% for the scheduler |
| Chargers' frames: 28,000 grants, 12,000 periodic statuses and some 5,000 probes a second | 1.1 | In a gateway, 40% for system calls and 17% for the scheduler |

The floor of both roles is thus about 1.75 cores, and that of the write path 1.1. **Three cores leave no room above the floors, and are missed.**

We expected the rewritten reconciler to be the largest cost, since several features were added to its step without a profile. It is not: in
`flip` and `schedule`, at a fifth of the fleet, `Step` is a quarter of a controller, and totals, meters and the cap history are not among the top entries.
It was left as it is.

## Change

Whoever fills a queue now sends it, through `stream.Sender`. A rule change goes from the store's socket to the gateways' sockets on the session's
receiver, from there to the chargers on the stream's receiver, and back on the gateway's reader and the controller's relay handler.

| | Before | Now |
|---|---|---|
| Hand-offs for a cut, its acknowledgement and the increase | 3, and 1 for a ceiling's write | 0 |
| Pacing intervals | 3 | 1, after a gateway's partial batch |
| Constants derived from a workload | `busyFrameCount`, `backgroundStepCount` | None; routine steps move to another goroutine after 1 ms |

More than 16 frames still go to the gateway's writers, and handshakes and OCPP connections leave their statuses to one goroutine, so that they share messages.
The code is 10 lines longer than before.

## Gain

`5a0c5a9` against the same commit with `f9b4f9e` reverted. Both ran at the same time, with 10,000 chargers, on a machine with a load average of 28 to 177.
That makes wakeups cheaper than on an idle machine, and latencies meaningless. Each cell has one pair for each seed, as cores before and after.

| Workload | Controllers | Gateways |
|---|---|---|
| `peak` | 0.41 to 0.36, 0.38 to 0.33 | 0.48 to 0.47, 0.44 to 0.42 |
| `hub` | 0.32 to 0.29 | 0.42 to 0.40 |
| `flip` | 6 to 9% less in four pairs | From 3% more to 7% less |

That is 6 to 13% of the controllers and about 3% of the gateways, which is below 10% of all servers. The change stays because it removes two timers and the busy mode.
The p99 of `flip` was higher in three of its four pairs (191 to 260, 468 to 509, 715 to 564, 908 to 1,028 ms) and its median lower in three. No such pair was run on an idle machine.

**It failed at ten times the fleet.** With 200,000 chargers and 17,000 changes a second for each controller, the session's receiver, which now also sent, needed 0.85 cores,
and changes took seconds. Since `16c8f96` a busy receiver steps no routine depot.

## Each mechanism by itself

A temporary build switched between variants every 500 ms, on an idle 32-core machine with 60,000 chargers. Cells are medians for two runs of `peak` (4 samples each)
and one at 25,000 changes a second (2 samples).

| Variant | Controllers, cores | Convergence p50 at `peak`, ms | Decision |
|---|---|---|---|
| As it is | 1.42, 1.33, 3.00 | 6.3, 6.0 | |
| Ordinary system calls instead of raw ones | 1.67, 1.67, 3.00 | 6.2, 6.6 | Raw calls stay: 15 to 20% at `peak`, nothing at the higher rate |
| Every `Status` is relayed at once | 1.58, 1.63, 3.11 | 6.1, 6.1 | Deferral stays: 10 to 18% at `peak`, 4% at the higher rate |
| The gateway's reader never pauses | 1.47, 1.45, 2.89 | 5.8, 6.2 | Undecided, since its effect is in the gateways. The pause stays on the figures in [wakeups.md](wakeups.md). |
| It pauses on a `timerfd`, which wakes no second thread: 1 ms | 1.22, 1.41, 2.69 | 6.2, 6.1 | No: no consistent gain, and more code |
| The same, 2 ms | 1.14, 1.42, 2.69 | 6.5, 6.7 | No |
| The standby reader never pauses | 1.30, 1.38, 2.78 | 6.3, 6.0 | Undecided; it is meant for storms |
| Writes wait for the store's next message | 1.34, 1.36, 2.80 | 6.2, 6.0 | No; so the 1 ms timer had little to gain |
| Increases wait for the controller's next batch | 1.38, 1.26, 2.76 | 6.8, 6.8 | No: 3 to 8% for 0.7 ms |

**The gateways' figures of these runs are unusable.** They ranged from 2.0 to 4.6 cores whatever the variant, and a fifth of a gateway's profile was TLS handshakes: until `bcd569d`,
simulated chargers moved to their home gateways during the first 25 s. Those moves also disturb the controllers' column, whose noise is about 0.1 cores, and the shares in the roofline.

## Not done

- **Idle traffic** is 1.98 MB for each charger a day (600 chargers, one change a second, 75 s), second path included. A longer status period would
  lower it, but the owner also detects a silent charger by that period, and renews leases from its anchors. Both would need a period for each charger.
- **The sweep over a gateway's connections** is 4% of a gateway, half of it in map lookups. That is too little for a cache of reachability.
- **The event loop and the resend rules** were not measured again. [gateway-io.md](gateway-io.md) and [cellular.md](cellular.md) have their figures.

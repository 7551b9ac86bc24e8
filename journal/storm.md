# Storm: 20,000 reconnects beside a takeover

## Problem

Recovery took 1,926 to 2,063 ms, against a target of 2,000 ms. All figures are from
`bench --workload storm --duration 12s` on a 32-core VM on which other work took up to six cores. That moves a
run by up to 600 ms, so the stage that a change concerns shows its gain better than the total.

## Stages

From one history before the changes, in ms after the kill:

| Stage | Chargers | p50 | p99 |
|---|---|---|---|
| The connection's end reaches the charger | 19,803 | 155 | 322 |
| **Connected again** | 19,803 | 910 | 1,848 |
| From there to a fresh grant, under the same owner | 5,234 | 27 | 172 |
| The same under a new owner | 14,569 | 155 | 888 |
| Chargers that lost only their owner are fenced | 20,129 | 353 | 493 |
| They hold a fresh grant that matches | 20,129 | 838 | 1,466 |
| All | 39,932 | 923 | 1,865 |

## Roofline

The machine is the limit. Profiles put a storm at about 42 core-seconds: 17 for the handshakes (0.39 ms in the gateway
and 0.45 ms in the simulator), 14 for 170,000 grants and fences with their answers, 3 for garbage collection, and 8 for
the other roles. That is 1.3 s on 32 cores, and half of it is the simulators'. Threads of gateways and simulators wait
for a core almost as long as they run, although the kernel leaves four to six cores idle.

## Changes

| Change | Gain by itself |
|---|---|
| Each node of a local cluster has its own source address | `connect` searched for a port among 14,000 in use toward the same gateway. Dialing fell from 25% to 11% of a simulator's CPU. This corrects the test bed, not the product. |
| Chargers may use P-256, which Go has in assembly | The key exchange fell from 20% to 14% of a gateway's CPU. A resumed handshake takes 0.49 to 0.52 ms for both ends instead of 0.58 to 0.63. |
| The spread of the first renewals runs from the takeover, not from each charger's fence | A charger that reconnected late waited up to 600 ms more. Recovery ended up to 210 ms after 99% were connected, and now within 15 ms of that. |

| Build, alternating | Recovery, ms |
|---|---|
| Before | 2,012, 1,858, 2,057 |
| The first two changes | 1,784, 1,888, 2,238 |
| All three | 1,531, 1,686, 2,046, and later 1,643, 1,338, 1,677 |

The third round of the last two rows had the most other work beside it. At `89568fb`, three more runs took 1,685, 1,465
and 1,558 ms, and two on `cellular` 1,749 and 2,156 ms. The p99 of safety cuts in these five runs was 0.5 to 1.1 s.

## What failed

- **Delaying the restarted controller** (`a7db2c8`). Its registration moves half of the depots again, which costs 30,000
  more fences during the reconnects. A first pair of runs suggested a large gain, which was noise. With a delay of 2.5 s,
  six runs that alternated with the last row above took 2,017, 1,511, 1,872, 1,380, 1,531 and 1,600 ms. The median charger
  recovered about 170 ms sooner, but the later move stalled changes for up to 300 ms on a healthy cluster. It is reverted.
- **Eight threads in each gateway instead of four** gave 1,520 and 1,287 ms against 1,696 and 1,463, since the gateways
  get a larger share of the machine. In one pair of `peak` runs it cost 0.2 cores and 2 ms at p99.

# An outage must end with its cause

## The problem

With 600,000 chargers, the stores were cut off from all other nodes for 40 s. The leader expired three of four controllers 0.3 s after the links healed, and the first to return got 561,000 chargers.
Its lag throttled routine writes for 25 to 30 s, and the depots took a minute to spread. `load-store-outage-moves-all-depots` shows the same with 12,000 chargers.

| Cause | Effect |
|---|---|
| Once any controller had returned, the others had 50 ms | Three timeouts |
| The kernel repeats a SYN after 1 s, and a dial lasted 3 s | Healthy nodes returned up to a second apart |
| A controller counted as a successor until its own timeout, and timeouts differ | One timeout at the start of the outage, in favour of a controller that was just as silent |

## Options

| Option | Verdict |
|---|---|
| A longer timeout, or none while most controllers are silent | Not built. It delays the takeover of one that has died, or of a zone with two of three |
| A fixed grace period after a silence of all | Not built. With two controllers, a stall of the survivor of 0.3 s would cost the dead one's depots 3 s |
| **A grace period as long as that silence, up to 3 s** | Chosen. A peer that doubles its retransmission timeout needs at most as long again. After a restart it is always 3 s, since processes start at different times |
| End the grace period at the first safety rule | Not built. At the peak rate one arrives every 0.2 ms, so there would be none. It remains for rules for the fleet or a label, and until `cluster finalize` |
| **Move only the depots with a waiting cut** | Chosen. From 250 ms after the first return, each live controller gets up to 5,000 such chargers in 100 ms. Depots with only a meter's reading come last |
| `TCP_RTO_MAX_MS` | Not built. It needs Linux 6.15, and its least value is 1 s |
| **A new connection attempt every 100 ms** | Chosen. The first attempt continues, so a distant peer still connects. Site nodes make only that one |

A follower sees the same silence in the controllers' heartbeats, so a new leader keeps the rest of the grace period. It also [knows the cuts](bugs/load-cut-before-leader-change-waits-for-grace.md) of earlier terms. No balancing runs in that period, since that could give depots to a controller that never returns.

## Results

12,000 chargers, 1,000 changes/s and four controllers on four shared EPYC cores, one run each.

| Fault | Before | After |
|---|---|---|
| Stores cut off for 40 s | 4 timeouts, 74% of the chargers moved; the slowest change after it took 1.1 s | None, 0%; 0.11 s |
| All controllers killed for 2 s; three start 0.5 s apart, and one never | 3 timeouts; the slowest cut in the lost one's depots took 0.13 s | 1 timeout; 0.34 s |

So the grace period costs a cut in a dead controller's depot the usual 250 ms of detection, and a routine change there up to 3 s.

## What remains

After a partition of 3.4 s, writes resumed 2.5 s later, against 0.3 s after one of 7 s. The watches' connections survive so short a one, and wait for their next retransmission. No controller timed out.

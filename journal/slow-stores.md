# Stores on slow machines

## The problem

With [600,000 chargers](time-accounting.md#after-the-second-pass), a leader with 20% steal kept leading, and the median change took 100 to 400 ms instead of 30. It [handed over](gray-failures.md) only once it missed half of its ticks.
And when the leader froze beside a follower with 54% steal, changes took 5.5 s and cuts 4.0 s.

The runs below are single ones of `peak`, with 1,200 to 6,000 chargers. One store has a core of its own, on which it is stopped for a part of the time or shares it with busy loops. All else shares three cores.

## A signal for the leader

| Signal | Verdict |
|---|---|
| Missed ticks | Two busy loops on the leader's core cause 11 to 24%, since a thread that has slept runs first. Kept for a process that is stopped or throttled |
| The time to apply an entry | Not built. A leader does more for an entry than a follower, in smaller batches |
| The machine's utilization | Not built. The leader's own load raises it |
| The threads' wait for a processor, from `schedstat` | **Wrong guess:** we expected about 0 on a quiet machine. It was 40 to 50% on cores that were 30% busy, probably because threads wake each other on one core. Two busy loops gave 85% |
| **That wait, weighted by the [scarcity](adaptive-batching.md), with steal as a share of the busy time** | Chosen. Quiet members had 0 to 7%, and the leader beside two loops 74 to 85% |

A leader hands over after three windows of 0.5 s in which it lost 30 points more than a follower has for 10 s. Two rules stop flapping:

- For a minute, a successor needs 45 points, since steal moves between machines within seconds.
- A leader subtracts the least by which its loss has exceeded its own as a follower. Its load causes that part, and would at any successor. Such a load thus moves the leadership once. The rule for missed ticks tries each member every 5 minutes instead.

| Fault | Before: median; p99 of each second | After |
|---|---|---|
| None | 4; 11 to 15 ms | The same |
| The leader runs for 20 ms of every 40 | 9 to 14; 30 to 51 ms, without end | 7 to 11; 50 to 54 ms for 2 s, and then normal |
| The leader is beside two busy loops, and the followers on saturated cores | | No handover, since all lose about 80% |

Those runs had a margin of 20 points and a tenure of 10 s. **That flapped** with 600,000 chargers: two stores whose steal moved between 0 and 25% traded the leadership six times in three minutes, and a second run had five handovers, of which one followed an injected fault.
Each took 20 to 50 ms, and the one under load in the first run had a worst second of 487 ms. The differences at those handovers were 20 to 29 points, and once 31. So the margins are now 30 and 45, which have not run at that size. With them, the leader in the table's second row handed over after 3 s.
The store with 50% steal read 72 to 86%, and was not chosen while it did. In the second run the leader froze beside it, and the other follower won the next term. A leader whose CPU was halved handed over after 1.7 s.

## The frozen leader beside a slow follower

The small runs showed four causes. We cannot tell which of them had the largest share at 600,000 chargers.

1. **The slow follower refused its vote.** Its timeout counts ticks, so with 80% of them missed it lasted over 1 s. It now grants a pre-vote once the host's clock shows three quarters of a timeout without its leader.
2. **It won the election** if its name was the lower one, and then had to apply its backlog or hand over. It now defers to a faster follower by half a timeout, and with a long backlog hands over at once.
3. **Each commit waits for it.** With 2.5% of a core, few writes were saved until the frozen member returned, as in the large run: a client has a fixed number of connections, and each now waited for a slow commit. This remains.
4. **Its checkpoint stalled its log,** by the code alone. The entries after a snapshot are copied in the background, but only applied ones were. A backlog of 3 s went into one group commit, which at 50,000 changes/s is tens of MB. Committed entries are now copied too. The small runs have too little backlog to show a gain.

A fifth would be a log that is seconds behind, which is [now bounded](failover-backlog.md).

| The follower runs for | Before: p99 of the worst second; slowest cut | After |
|---|---|---|
| 3 ms of every 33 | 1,247; 1,148 ms | 545; 295 ms |
| 1 ms of every 41 | 3,266; 1,842 ms | 2,779; 575 ms |

## What stands in the way

Three stores with one frozen have no way around the slow one. In the last row, the writes that queued during the freeze drained only at the 30% that three cores had to spare.
A follower could pause its state machine while the majority needs its log. That was not built: it helps only where both share a budget of CPU time, not under steal, and nothing would bound its memory. Five stores avoid the case.

# One monotonic store clock

## Problem

The leader's wall clock dated every entry and confirmation. An owner that saw that clock advance more than its own could not know
whether the store's had jumped, which makes chargers' steps late, or its own had stalled, which does not. It guessed, with a clock id
for each leader, a 10% rule for slews, a log of jumps in each controller, another in the leader, and a stored id of the last review.

Six listed faults remained. A jump that no running process had seen left a false `enforced`. A stall during an election withdrew `secured`.
A step back of under 1 s prolonged a meter reading past a rating. And a majority of stores that was a day ahead ended caps a day early,
because the [transfer of the leadership](bugs/wrong-clock-shifts-rules.md) helps only against a minority.

## Design

The clock is a *steady* part that never steps, plus a replicated sum of corrections. Every reading carries the count of corrections, and
the sums of those forward and back. An advance that they do not explain is a stall of the reader. The store adds each jump to the stored
steps, and to those of a write that the jump has overtaken, so no successor depends on what a predecessor has seen.

| Question | Choice | Rejected |
|---|---|---|
| How a follower copies the steady clock | The highest lower bound from the leader's peer statuses, decayed by 0.1%. A new leader is then never ahead. | The midpoint: every election would be a possible jump, and withdraw `secured`. |
| Where corrections live | In the state, so they are ordered with confirmations | In the carried offset: a leader could step, and fail before the entry commits. |
| A restart of all processes | The high-water mark, which ends with the boot, carries the offset. | A start from the wall clock, which a single store would need at every restart |
| A reboot of all stores | Start from the wall clocks, and keep sessions waiting for one controller's report. | Counting the outage as a jump: each power loss would withdraw every secured cap. Resuming at the last date: old readings would look fresh. |
| Which clocks may dispute | The medians of the voters and of the controllers | Any clock: one machine that is a day ahead would start tomorrow's cap of 0 A. |
| A source that is decades behind | Holds the active rules, and revives none | The plain interval, which would activate all 30,000 retained ended rules |
| The base | `CLOCK_BOOTTIME`, read as Go's monotonic clock plus an offset that is measured again when the wall clock shifts | `CLOCK_MONOTONIC_RAW` ignores a fast slew by chrony, but needs system calls and a permanent slew of its own. |

The earlier entry rejected the median because its bounds were 50 ms wide. The peer now adds the time for which it has held the echo, as NTP does, which leaves one round trip.

## Wrong guesses

- **An early start is just a start.** The simulation's new disputes exceeded a secured total in 1 of 3,000 random schedules, because an early start
  divided it anew. With that fixed, a directed sequence still failed in 6 of 6,000: an active rule has no horizon, so new grants and ceilings dropped their steps.
  A rule that starts early is now active and scheduled at once. That sequence then passed 12,000 schedules.
- **Ending all readings at a step back is cheap.** It was safe, but stopped a vehicle in 2 of 12,000 metered schedules. A reading now stores the sum of
  the steps back, so its age does not change. Only a start that turns out wrong still ends readings.

- **Every disagreement is a dispute.** One source that was a day ahead then started tomorrow's cap of 0 A, although all other clocks agreed. See below.

## Outvoting a source

| Option | Result |
|---|---|
| Two of the three clocks win | Rejected. The store's clock follows the stores' machines through a pause, so those two are one vote. With that rule as a mutation, the simulation starts a cap late. |
| Bound the lead, say to a minute | Rejected. It is the same late start for any longer pause, and still early for a wrong source. |
| Store the vote, like an admin's | Rejected. The source would stay ignored after the other nodes had joined it. |
| The api nodes and gateways break the tie | Chosen. They report their clocks already. The vote is taken anew at each comparison, and never steps the clock. |

A dispute remains if two groups differ from the store's clock. Take two executions. In one, the stores' machines were paused for a day. In the other, the time service of all other
nodes jumps a day ahead. The stores read the same clocks and get the same reports in both, and tomorrow's cap must start in the first. So it starts in both.

## Results

Of the 23 pinned seeds in which a cap lost `secured`, 16 still failed just before this change, and 14 of those pass with it. The other two have a meter and no clock fault.
The simulation no longer excuses a missed jump, a withdrawal after a frozen clock, or a minute of held clock.

On real processes, built with a `time.Now` that adds an offset for each process: a leader a day ahead kept leading, and changed nothing. With all three stores a day ahead,
the clock stayed right through a kill of the leader, a restart of all and a reboot of all, in a dispute that ended when they were set back. Steps of all
stores and controllers by +30 s and back were corrected within the 3 and 5 s after which the script looked.

## A passed step that only the charger's own cap needed

A sweep found a reachable charger that got no grant for 25 s and stayed above its target. A jump had passed its step to 0 A, and the cap behind that step had ended. The stored step ceiling stayed,
because the charger exceeded a cap of its own. So the only grant allowed was a stop, which was held back as needless; the rule that ends such a wait looked at circuits only.
Extending that rule would have stopped the vehicle. The ceiling now rises to the charger's own cap instead, and the cut takes one write.

# Base load and meters

## The problem

An office on the depot's transformer had to be subtracted at its peak all night. A meter frees that current,
but a grant lasts 30 s and a reading about 10 s, and the meter, the owner or a charger can fail at any time.

## A cap includes the base load

A fuse and a utility's meter see all current, so a rating and a cap on a circuit both bound the chargers plus the base
load. If caps bounded only the chargers, a curtailment to 100 A would read `enforced` with 130 A on the utility's meter.
The opposite error costs charging time and is visible in `explain`. A child's base load also counts on a parent without a reading.

## How a reading reaches the owner

| Option | Verdict |
|---|---|
| From the api node straight to the owner | Not built. A successor has no reading until the next one, so each takeover would cut every charger to its worst-case share, and stop those with a share of 0 A. |
| From the api node to every controller | Not built. A controller that missed an acknowledged rise could take over and grant by the older reading, and two api nodes have no common order. |
| Through the store | Chosen. It gives order, authorization, the `sequence` and the handover, for 400 small writes a second. A reading does not change the depot's revision, or each would cause a write of the enforced revision. |

A meter's token writes in the utility queue: ahead of operators' floods, and unable to fill the safety queue.

## A reading's age, without a wall clock

Each confirmation names the store's revision. A reading with a higher revision was saved after that confirmation was
requested, which bounds its age on the controller's monotonic clock. The samples serve all depots, so they also date the
readings of a takeover. The store's wall clock only shortens a reading, which covers a suspended owner. Removing
either clock is a mutation that the simulation catches.

I first assumed that a controller always has such samples. But the store gives it depots at the moment that it
registers. It then held the changes back until the next reading, and in `chaos --meters` three of four `kill` faults
had a convergence of 811 to 879 ms. The leader now sends the ages of its recent revisions with the first update, and
eight takeovers then had 97 to 328 ms (both runs at scale 0.05 on a busy machine). The wait, at most 3 s,
remains for a new controller under a new leader.

## What ends with the reading

| Option | Verdict |
|---|---|
| Truncate every lease above the worst-case share | Kept for firmware without steps. A gateway failure of 7 s would drop a vehicle to its fallback, which may be 0 A. |
| A horizon with stored step ceilings | Rejected at first, because every change of a share waits for a write. [Built later](exposure-account.md), with a symbolic time. |
| A second sum in the ledger, and a step in the grant | Chosen at first. Steady readings cause no ceiling write, and one grant in 4 s for a charger above its share. |

The price of storing no share was that a successor knew none. It counted each inherited limit in full, and took only the fallback for granted. On a
healthy network no limit changed: the first grants had a low share, and the next renewal raised it. With a cut-off
charger and a dead meter as well, a reachable vehicle could be paused for 21 s, until that charger's hold ended.
The owner, and not a wall clock, tells the store when to delete an old reading, because its presence is what tells a successor all this.

With two meters, the end of one must not be outlasted by a grant that runs to the end of the other. Grants keep the
earlier end until the ledger fits the caps without that reading. Without this, the simulation fails at seed 8,486.

Two owners may also disagree on whether that reading is stale. One that could not date it dropped it after 3 s and moved a grant to the other meter's
reading. Its successor took it for valid and gave an arrival a share, so 48 A were possible on a rating of 40 A for 2.6 s. I found that by reading the code,
not in a schedule. Grants now end with the reading until the store's clock shows that every owner takes it for stale.

## What the simulation found

- The update that a new authority was given lacked the readings, so it trusted a predecessor's metered limit (seed 194).
- Renewals were timed by the owner's clock. A gateway hands a new owner a `Status` that may be 5 s old, so the step came that
  much earlier, and before its renewal (seed 4,163). They now follow the charger's clock.
- A cap read `enforced` without the worst-case check while a lower cap left the chargers 0 A either way (seed 22,319).

## Stops at the end of a reading

With P8 checked in every schedule, about 20 of two million stopped a vehicle because of a meter. `failed_meter.txt` has a scenario for each cause.

| Cause | Fix |
|---|---|
| An arrival charged on the reading alone, because a slow neighbour still held its worst-case share. Prompt neighbours could have spared it. | The pass that lowers prompt chargers for a waiting vehicle also runs on the shares. |
| One of two meters failed. No cap was pending yet, so nobody was lowered for a slow charger, and the grants could not move to the other reading. | That pass goes by the caps without the stale reading. A neighbour of a late charger may lose current for 2 s. |
| A takeover in those 2.5 s took the rating for exceeded, and paused a vehicle beside a charger that was about to step down by itself. | The reading is `Outdated`: stale for grants and targets, ended for status and history. |
| Firmware without steps loses its lease up to 2 s before the reading ends, and was granted its share only 1 s before. A slow one passed for fast by its answer to the fence. | It gets its share as early as before a scheduled cap, and rises above it only after a prompt acknowledgement. |
| After a restore, the presumption that the caps hold was made before the readings were applied. One above the maximum then stopped all vehicles. | It is made afterwards. |
| After a restore, an allocation without the last charger to answer paused a vehicle that the full one kept. | All circuits are frozen until it has answered, as beside a silent charger. Freezing only its own phases was not enough. |
| A charger became slow, and so lost the readings, before its share was free. | It stays on them until then. |
| A silent charger without a share was sent 0 A as soon as a reading was stale, and received that when its link returned. | It keeps its minimum until it stops by itself. |
| After a restore, a circuit above its cap could not use new readings, so nobody was cut and all fell to their old shares. | That holds only while a meter has not reported again. |

My first fix of the fourth gave that lead to a share of 0 A too. Such a charger was then not cut when one of two meters failed, and stopped (2 in 60,000
schedules aimed at failing meters). For the third, letting only the planner count on the step was rejected on paper: the owner would renew the others
under the live reading, and after a second takeover the silent charger might not step at all. Ending an outdated reading at an age of 12.5 s
was wrong too, because each takeover starts the hold of the steps again.

Three stops remain, because P1 needs them. After a restore with a dead meter, a vehicle without a share stops unless its minimum fits beside the others' whole limits.
If slow chargers really hold the worst case's room when a reading ends, a vehicle without a share stops.
And a safety cut just after a restore goes down to the fallback, since anything more could raise a share that nobody knows.

The next runs of two million schedules had these:

| Cause | Fix |
|---|---|
| After a restore with a dead meter, each charger kept its inherited grant until it had shown its share. Where that was 0 A, it showed it by stopping. | A charger without a fallback takes what the others' limits leave. My first fix covered only one that had to be cut anyway. One with a fallback still waits: it cannot stop, and an early cut could not be undone until the restore is confirmed. |
| A takeover lost the grant that gave firmware without steps its share, and the successor had under a second left. | That grant leaves 4 s before the reading ends, instead of 2 s. |
| A safety cut was timed from a Status that was 14 s old, so its step to 0 A was due at once. | It waits for one confirmation if any step would be due within 2 s. That had applied only to a reading's step. |
| One of two meters failed beside a charger that had been silent since a takeover. The planner counted it at its share and the authority at its ceiling, so no grant moved to the other reading. | Prompt neighbours are lowered by what the authority counts. |
| A high reading lowered the share of slow firmware without steps. A new owner took its limit for a metered one, and renewed it with a lease that it could not follow. | A limit within the stored share does not count as metered. |
| An outage of 2 s made a prompt charger count as slow until its next grant, and a safety cap paused its neighbour. | That grant is sent at once. |
| After a restore, a vehicle that ran on the lost reading was kept above the depot's budget, and displaced the one that had the share. | No vehicle is kept at another's cost until the restore is confirmed. |
| The store's clock was set back after one meter had stopped, so a successor took the live meter's reading for the older one. | The revision orders them. |
| A new owner kept firmware without steps at its share until it had answered a grant. A start made that share 0 A, so no grant was ever sent. | It stays on the readings, as with any share of 0 A. |
| Under a total, a starting cap stopped the wrong one of two vehicles. The test of whether a budget causes a stop left out the vehicle that depended on a reading, and so found room for the other. | That vehicle is left out after the allocation, and not before. |

One kind is open, and is the last scenario of `failed_meter.txt`. One of two meters fails just as an owner takes over that cannot date its reading. A cut
would have to run to the other meter's reading, and is safe only if the other cuts arrive too, or if the others step down by themselves. They do unless a
predecessor has moved their grants already, and the store does not say whether one has. Three ways around that were rejected on paper:

| Option | Why not |
|---|---|
| Date the reading by its distance from a later one on the store's wall clock. | A rating would depend on that clock. |
| Count the others at their shares. | A predecessor may have moved a at 14 A while b was silent. If the successor moves b at 14 A and its cut of a is lost, 28 A flow where 14 A fit. |
| Move one charger at a time, to what the others' full limits leave. | It is safe, but helps only if one charger can spare the whole excess. |

Denying the readings to idle chargers after one slow answer was tried for a stop on arrival, but about 20 of 300,000 schedules then did not converge.

## Cost at peak

`ampgrant bench --duration 15s` with and without `--meters`, alternately, on seeds 71 to 73 and an idle 32-core AMD EPYC. Latencies are p99.

| | Without | With 400 readings a second |
|---|---|---|
| Convergence (ms) | 21.0, 11.8, 11.0 | 13.0, 11.2, 10.9 |
| Safety cut (ms) | 12.7, 7.4, 6.6 | 12.5, 7.6, 7.3 |
| Reading to limit (ms) | | 10.3, 9.0, 8.5 |
| CPU of all servers (cores) | 7.3, 7.0, 6.6 | 7.2, 6.8, 6.7 |
| Renewals a second | 2,609, 2,682, 2,720 | 8,543, 9,308, 8,359 |
| Vehicles stopped | 3,163, 4,748, 2,512 | 9,128, 13,093, 10,113 |

The host took CPU from the first run without meters. The loads differ a little: beside a base load, 72% of the changes have no effect, and not 68%.
Stops rise threefold or more, presumably because a jump of the base load pauses vehicles at their minimum. Readings are
not smoothed; `min_pause_seconds` bounds how often one vehicle restarts.

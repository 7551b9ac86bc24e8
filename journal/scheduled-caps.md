# Scheduled caps as steps

## Problem

The store sent a scheduled cap at its start. A charger that was cut off 4 s before drew 32 A against 10 A for another 18 s, and fallbacks could exceed the cap for good.

## What must fit the future cap

A grant carries steps that only go down. The open point was which numbers are added up against a cap that has not started.

| Option | Verdict |
|---|---|
| The grants' steps, in a second ledger | A successor knows only ceilings. Raising a real step of 0 A to its ceiling of 10 A would pass for a cut, and the fence's answer does not list steps. |
| The same, with steps in `Status` | Larger frames, and `secured` is unknown after each takeover until all chargers answer. |
| **The stored step ceilings** | A successor inherits exactly the sums that made the cap secured. Moving a budget takes two commits, which no present limit waits for. |

## Budgets

Budgets that follow demand for 24 h would double each allocation and add a write to each plug event, in every depot with a daily tariff. Beyond a lease only fallbacks
matter, so until 45 s before the start they are divided in id order, and a roomy cap adds no step to any grant. From then on the budgets are the targets under
the rules of that instant, and limit ceilings are raised to them, so the increases at the start wait for no write.

## Clocks

The first sketch released a step when the store's clock reached it. A leader whose clock jumps ahead would then overdraw a *rating*. Steps are therefore released
by the owner's monotonic clock, and inherited steps never. The cost: after a takeover, a charger that stays cut off through the start counts at its old fallback for
increases, although it causes no cut.

With a margin of 1%, the ledger could release a step only about 190 ms after the start, which is the whole budget of the `schedule` workload. Within a lease the margin is therefore 2%.
A renewal in the last moment would raise a charger that has just stepped, so from 0.5 s before the start a grant has the step as its limit.

## A clock that is not trusted

An `acknowledged` OCPP charger that is cut off, and whose clock stands still, misses its step.

| Option | Result |
|---|---|
| Send it the step's current as its limit, as soon as the cap is known | Failed. The two directed sequences went from 31 and 29 exceeded caps in 200 to 0 in 2,000. But 7 of 400 random OCPP schedules then left a limit too low, and a daily cap of 0 A, which is always less than a day away, would never let it charge. |
| **While it is silent, plan the neighbours' steps around its present limit** | Chosen. With a cap that has room for that limit, 135 exceeded caps in 1,000 schedules became 0. |

The other depots under a total did not make room in that way, because the owner's report on a scheduled budget counted the step. It [no longer does](bugs/total-relies-on-untrusted-step.md).

What remains is a cap below that limit, or a charger that goes silent too late for its neighbours' steps. Take an execution in which it stays connected, and one in which it is cut off just after its last grant.
They are the same until that grant. P4 requires the full limit in the first, and nothing reaches the charger in the second. So only its clock can help, and the row stays a known fault.

## Withdrawals of `secured` beside meters

The simulation accepted any withdrawal in the last 11 s before a start on a metered site, and any at all after a clock jump or an overdraw. Without the first
exemption, 4 of 40,000 schedules failed. Those and later ones had four causes:

| Cause | Verdict |
|---|---|
| A reading rises. | The withdrawal is right, since the cap now depends on a cut. |
| One of two meters stops, and steps that end with its reading were counted beside the maximum base load. | Fixed: only the exposure after that reading's end counts. |
| Writes fail or the owner is new, so the stored ceilings still rest on an old reading. | Known fault. Going by the exposures instead would be wrong under a successor, which may grant those ceilings. |
| A cap was secured by the worst-case shares 11.5 s before its start, and 0.7 s later a charger had not confirmed its step. | Known fault. Judging distant starts by the readings too would let every rise withdraw them. |

The first version of the fix broke P1 in 1 of 15,000 schedules. With the chargers' part gone, the base load's larger excess replaced a real one of the chargers.
A report that follows a jump or an overdraw must now stay too, which found nothing. The next 2.2 million schedules had two withdrawals, both with two meters
that stopped within 1.2 s of each other. The base load is therefore judged in two stages, from the first stale reading's end and from the last one's.
A later one followed an edit, whose first step dropped a stale reading because the horizons that needed it had not been rebuilt yet.

# Caps across depots

## Problem

A 500 kW curtailment of one feeder read `enforced` while its three depots held twice that, because a label scope caps
each depot. The depots have different owners, any of which may be dead, and no owner may wait for another.

## Who divides

| Option | Why not |
|---|---|
| One controller owns all depots of a total | A fleet total puts the fleet on one machine, and overlapping totals chain depots together. |
| The store refuses ceiling writes whose sum exceeds the total | Ceilings have 4 A of slack for each charger and fall a second late, so much of a tight total would be lost. |
| The state machine gives each depot a budget | Chosen. It is deterministic, so the simulation runs it, and a store failover loses nothing. |

The first two were rejected on paper. A budget is a rule with the id `RULE/budget` and the total's schedule, so policy,
steps, takeovers and `explain` needed no second mechanism.

## What releases current

The first idea was `enforced_revision`, which every depot write already has. It covers all caps of a depot, so one blocked
charger cap would hold the whole budget, and it is all or nothing, so a depot with one dark charger would release nothing.
Owners report instead what the depot holds under a version of its budget, what of that they cannot cut, and what they would
take without budgets. The store ignores a report from before the budget's latest increase.

A new owner counts chargers at their ceilings. If its report could raise what a depot holds, each takeover would take a total
from `enforced` back to `blocked`. So an active budget's count rises only with the budget, a base load, a restore, or
chargers that may be wired to the depot after a rename.

At first only the owner reported those rises. When two depots swapped ids and one owner's writes were lost, a total read `enforced` at 15 A
beside 16 A. An edit that adds load now discards the depot's reports, as a restore does.

## Wrong guesses

- **Demand changes only with an allocation.** When a cap of 20 A ended under a budget of 20 A, no cap changed, no allocation
  ran, and the depot never asked for more. The simulation found it within 1,000 schedules.
- **A depot may always use what it holds.** On review, a renamed depot holds the ceilings of chargers that another depot also counts.
  Now no budget rises while its total is exceeded, except a joining depot's first one.
- **Most stops under a deep total come from rounding.** Letting a depot keep its vehicle when shares tie changed the stops of
  `curtail --scale 0.1` from 2,821 to 2,803. It stays, since it is cheap. At scale 0.05, the total of 50% added no stop to
  `peak`'s, and lowering it to 25% stopped 1,200 of about 2,550 vehicles at once. By estimate it has room for some 1,500 minimums.
- **Estimates are cheap.** Sixteen unreported totals over 60,000 chargers read every record sixteen times: 38 ms in one entry on a busy
  machine, and 18 ms with one pass (`BenchmarkDivision`). One reported total over 400 depots took 0.7 ms.

## Stops that no division meant

With P8 checked in every schedule, 18 of 1,008,000 schedules stopped a vehicle for a budget although the total had room. They lacked one
rule: a budget stops a vehicle only if the division, knowing what the depot needs, has decided so.

| Cause | Schedules | Now |
|---|---|---|
| The owner did not wait for the next division while any safety cap was pending. A total's first division knows neither the base load below the root nor an arrival of 20 ms ago. | 9 | The whole planner runs again without the budget. Other safety caps pause what they must, and a safety total may take one more division. |
| A silent charger counted at 32 A, the budget fell to 0 A, and that grant stopped it on its return although its 6 A fitted. | 4 | It keeps its minimum if that fits its depot's share. Sparing it under every utility total was wrong: one whose uplink was dead kept 6 A under a total of 0 A. |
| The store added up a depot's need from worst-case parts. It paused a vehicle for one that ran on a reading anyway, or for a stored target of 11 A whose limit was 10 A. | 3 | The owner reports the lowest budget that pauses nothing, within the stored ceiling of the sum. That replaced two uses of the stored target as a guess. |
| No budget rose while its total was exceeded, even if only its own depot exceeded it. | 1 | It rises into what the others' holdings leave. |
| Another depot's owner had a stopped clock, and counted a lease that had ended. | 1 | No owner can know better. |

The demand had two more faults. It included the floor of the last vehicle to be admitted, which pauses nobody, and 1 A of that paused a
vehicle in the other depot. And it added the targets beside a reading to the worst-case base load, so a depot kept 3 A that it could never draw.

A further run found faults in that rewrite, and some older ones:

| Fault | Now |
|---|---|
| A restore loses the readings, so the lowest budgets changed, and current moved to a depot that could not use it. | Until the confirmation, each depot is first served what it has. |
| A silent charger moved 1 A of a worst-case share to the other depot, which left 5 A where 6 had been. | Worst-case minimums that a depot has are served first. |
| A vehicle that ran only because the budget excluded a larger one counted in the demand, and budgets oscillated. | Present targets count only beside an inherited ceiling. |
| A budget whose goal was out of reach kept a vehicle for ever. | No budget fits its minimums while fixed currents exceed the total. |
| A scheduled budget had no room for a vehicle beside a ceiling of 32 A, although that ceiling steps down. | The demand is no longer clipped at the depot's cap. |
| A removed depot's answering chargers counted as fixed. | They count as held, which delays increases but pauses nothing. |
| An owner with a stopped clock never planned again, and kept its scheduled budget. | The interval between plans also runs on the store's clock. |
| The first division omitted the base load below the root, and a charger was cut off with the share of 0 A that this gave it. | The store adds up the tree. |
| After a jump of the clock, nobody stepped lower for a silent charger whose step was late: 68 A under 60 A for 0.2 s, on real processes. | It counts at the start without that step. |

Later runs had twelve more stops of this kind, and two depots that never converged. Each division had gone by a figure that was not the depot's present need:

| Fault | Now |
|---|---|
| The fixed current came from the depot's first budget. That report was withheld after a step (16 A instead of 9), was clamped at that budget's 13 A and not at the sum ceiling of 12 A, or included a step that a stalled clock had only seemed to delay. | The demand has one fixed current for all active budgets, by the planner's own definition. Current that is about to end lowers other depots only to their minimums. |
| A first division counted a silent charger whose lease had ended 0.3 s earlier. | Until a depot has reported, only its silent chargers' fallbacks can pause a vehicle. Such a total takes one division longer. |
| A silent charger answered, and the owner stopped two vehicles under the budget that had been divided for its fixed 7 A. | A budget that lacks room says what would fit. That replaced a field which covered only a budget of 0 A. |
| An owner was cut off from the store before its first budget of 27 A arrived. The depot held all of it, although its ceilings were far lower. | An unreported depot holds its present budget or its ceilings. Its owner learns of a higher ceiling only after that budget. |
| After a restore, a budget was lowered by a need that rested on a lost reading, or for another depot's worst-case minimum. That cut stopped a vehicle whose worst-case share was not known yet (4 schedules). | Until the confirmation, a budget falls only after its depot's report, and only for a present minimum. |
| The first report after a scheduled start caused no division if its figures were unchanged, so the owner waited for one for ever. The third row's fix exposed this. | That report always causes one. |
| A settling vehicle held 20 A of a budget's 24 A of worst-case shares. Its neighbour stopped with the meter, while the other depot had the rest as standby current. | While a vehicle lacks its share, slow chargers count at theirs. That is served after all present minimums, so it pauses nobody. |
| A budget kept the safety tier after its total was enforced, so an arriving vehicle could not discard the withdrawal of its standby current. | A budget that is still exceeded is then sent again in the operator tier. |
| Targets that exceeded a budget were not recomputed when a kept vehicle turned out to have stopped at a step. | They are recomputed at each change of exposure. |

Sending each budget the need that it was divided by would also show that it is outdated, but under a deep total each arrival would then resend it.

Three stops in schedules with totals had other causes:

- Old firmware lost its step ceiling where a start lacked headroom, because its lease ends before that start. It now keeps the ceiling that every report on the start counts.
- A reconnection looked like the answer to all grants, so a slow charger's report of an earlier withdrawal began a minimum pause.
- After five mild caps, a later cap of 0 A was merged into the fifth horizon, whose step a vehicle with a settle time took at once. Starts within that time now get up to
  five more horizons. By reading, a charger that takes many seconds to apply a limit has the same fault, which was not tried.

Keeping vehicles also broke a secured total once. A step of 6 A rested on a reading, and outlived it by moving to a second meter's.
Such a step is now never kept above a budget. Keeping no vehicle at all in such a depot stopped an OCPP neighbour.

Two designs were rejected on paper. Confirming every pause by a second division is simpler, but adds 200 ms to every deep total and to each
arrival under it. Serving running vehicles before waiting ones would let a depot that was empty when a total began starve.

## Limits that were accepted

- A budget is one figure for all phases, since phase numbers need not agree between depots. Depots that load different phases leave current unused.
- `priority` does not act across depots.
- After a step of the store's clock, an owner takes steps for passed that its chargers have not reached, and may report too little.

## Results

`bench --workload curtail --duration 28s` on an idle 32-core AMD EPYC, with 400 depots and 5,000 changes/s, three runs of four totals:

| Figure | Runs | Target |
|---|---|---|
| Slowest total, from the request to `enforced` | 289, 257 and 239 ms | 1 s |
| Use of what vehicles could draw within it | 99.85, 99.88 and 99.85% | 95% |

In the end-to-end test, current reached the other depot 291 ms after a vehicle left.

Six runs of `chaos --scale 0.005 --controllers 3 --duration 7m` (seeds 101 to 106) injected 275 faults, 273 of them while the
feeder's total was enforced. None of 155,644 sums exceeded a total. In the three histories that were kept, the three depots had three
owners for 36% of the time and two for 63%. Four faults missed P7 in other depots, on a machine with a load average of 130.
The simulation catches each of six mutations of S16.

## Why two of those limits remain

**Phases.** A depot's L1 need not be the feeder's L1: installers rotate the phases on purpose, and the topology has no field for that. For two depots that load different phases of their own, some wiring puts both on one conductor.
So any division by phase can exceed a total on a topology that is true. A fix needs a new field for each depot's rotation.

**Readings across depots.** A grant that uses what a reading frees must end with that reading, 10 s after its confirmation (S17). Another depot's owner does not have the reading, and its chargers keep their leases for 30 s, and their fallbacks for ever.
We considered lending that current only while the maxima alone exceed the total, which then never reads `enforced` anyway. But vehicles would stop at one ampere below that sum and run at one above it, and a load's rise would exceed the feeder
by an amount that no `max_overload_percent` bounds. A safe fix sends every reading to the owners of all depots under the total, and gives each budget a worst-case share. That was not built.

# Charging to a departure time

## Problem

Equal sharing knows no departure. On simulated nights it leaves 16% of the vehicles short when the fleet is 92% of what the same
fuses could serve. `controller/core/chargeplan` decides an order instead, and `testbed/night` scores it.

*Load* is the fleet as a share of the largest that a controller serves if it knows the future. A vehicle is *short* if it leaves
with over 1% of its battery missing, and *stranded* with over 10%. Declared needs err by 5 to 10% (standard deviation), 6% of
the vehicles are late, and 5% leave up to 45 minutes early. All nights are synthetic. Limits apply at once in them, without leases or settle times.

## Result

```sh
go test ./internal/testbed/night -run '^$' -bench GeneratedNights -benchtime 1x
go test ./internal/controller/core/chargeplan -run '^$' -bench . -cpu 1 -benchtime 3x
```

Constants were tuned on generated seeds 1 to 120. The *generated* column is 100 other seeds. The *reference* column is six depots
from another generator, with optima from linear programs. Three nights of those depots are in `testbed/night/testdata`.

| Figure | Target | Equal sharing, reference | Reference | Generated |
|---|---|---|---|---|
| Short at 70% load | 0 | 6.3% | 0 | 0 |
| Short; stranded at 92% | 0.7; 0.1% | 15.9; 8.4% | 0.36; 0.09% | 0.34; 0.08% |
| Short; stranded at 110% | 20; 10% | 33.6; 20.3% | 8.9; 7.2% | 9.1; 6.5% |
| Stops; changes in a session at 92% | 2; 15 | 0.03; 19 | 0.9; 14.8 | 1.0; 14.2 |
| `cost`: price above the optimum at 45; 70% | 4; 6% | 38; 20% | 3.1; 4.5% | 2.6; 4.8% |
| `peak`: peak above the optimum at 45; 70% | 25% | 113; 46% | 19; 17% | 19; 17% |
| Short with either objective, at most | 0.25% | | 0.12% | 0.04% |
| Nights at 110% flagged by 22:00 | 7 of 8 | | 6 of 6 | 97 of 100 |
| Nights up to 92% flagged at 22:00 | 0 | | 0 of 18 | 0 of 200 |

Shares are pooled over sessions, and excesses are means of nights. The reference nights were scored twice before the final run. The first scoring prompted the work on underdeclared nights, and the second (a peak of 25.8% at 70% load)
the separate margin for `peak`. Both changes were chosen on generated nights, but the column is no longer strictly held out.

Times are from one core of a busy AMD EPYC. A plan for 453 chargers on mixed phases took 9 to 19 ms at p99, depending on load and objective (target 25).
With eight nights at once and three runnable threads for each core, the p99 of wall time reached 35 ms. The order with its forecast takes 5 ms, and 10,000
vehicles in overload 540 ms. An allocation takes 23 µs with the overlay and 26 µs without.

### Misses

- **Missing energy at 110%** is 2.0 times the optimum on the reference nights (target 1.7), and 1.4 times on generated ones. A few shed vehicles cannot use all the capacity that the
  others leave at the end. Smaller margins lower it and leave more vehicles short (see Shedding).
- **`vans-infeasible`**, whose needs are underdeclared, leaves 16 of 144 short. Equal sharing leaves 54, and the bound is 4. Nine are named at 22:00, all correctly.
- **With exact declarations** 0.17% are short at 92% (target 0.05%). The planner always assumes a deviation of 8%.
- **`IsInfeasible` was set at some time on 5 of 60 feasible nights** at 92%, though never at 22:00. In one of 59 tuning nights it was set then too.
- **Naming single vehicles is less certain than the flag.** On 60 generated nights at 110%, 79% of the vehicles with a forecast shortfall at 22:00 were short, and they were 59% of all short ones.
  At 92%, 8 of 70 were.

## Through the reconciler

`ampgrant bench night` runs the reference nights through the store's state machine, the reconciler, leases and the reference chargers. [Performance](../docs/performance.md#charging-to-a-departure)
has the table, which meets every target above but the changes in a session. No constant of the planner was changed for it. The period of plans was chosen on these nights:

| Plans after events, and every | 92%: short; stranded | 110% | Stops at 92; 110%; worst night with `cost` | Changes at 92% |
|---|---|---|---|---|
| Minute | 0.36; 0.09 | 8.8; 6.9 | 1.04; 1.74; 2.57 | 24.9 |
| **5 minutes** | 0.45; 0.09 | 8.7; 7.0 | 0.89; 1.24; 1.55 | 16.7 |

The guess was that frequent plans cost nothing, because the order has an hour of hysteresis. But each plan follows the tapers anew, and so moves the marginal vehicle.

Before [steady currents](steady-currents.md), these missed for the reasons above: 16.7 changes in a session at 92% (target 15), twice the optimum's missing energy at 110% (1.7), and 13 of 144 short on `vans-infeasible` (bound 4; 10 with a plan every minute).
The trace has each minute's limits after 12 s. So it leaves out the second in which an arrival has its equal share, which can be a further stop for it or for the last rank.

`peak --departures` at 9d755b53, 30 s, alternating with `peak` on one 32-core AMD EPYC, seeds 7301 to 7303:

| | Convergence p99, ms | Safety cut p99, ms | Server cores | Of those, controllers | Grants/s |
|---|---|---|---|---|---|
| `peak` | 28.3 (contended host); 13.0; 12.4 | 20.2; 8.4; 8.0 | 8.7; 8.1; 8.1 | 1.87; 1.69; 1.69 | 24,000 to 26,000 |
| With departures | 13.2; 13.0; 12.8 | 9.2; 8.3; 8.4 | 7.5; 7.5; 7.6 | 1.71; 1.67; 1.71 | 11,000 |

The target was 10% more latency and 0.5 cores more. It is cheaper because a cap then moves a few vehicles at the end of the order, where equal sharing moves all by 1 A. The controllers spend that gain on plans.

### What the wiring got wrong

| Found by | Fault | Now |
|---|---|---|
| Reading the code | A total's budget keeps stopped vehicles at their minimums until the next division, which would never undo a plan's stop | Only a stop that equal sharing makes too counts as the budget's |
| Reading the code | While a slow charger's cut is pending, the order would give the first rank the minimums of the last, which P8 keeps | That stage shares equally, below the plan's targets |
| The simulation, 3 of 6,000 schedules | The plan lowers an OCPP charger, whose increase interval then lowers its demand. That raised the equal share of a vehicle without a departure, until the first stopped. | Equal shares go by the demand without that interval |
| Real processes | A vehicle that was short in any case was spared, because the deficit was under a tenth of its need, and smaller needs were shed | Such a vehicle is always shed first. On 100 generated nights, short rose from 0.34 to 0.37% at 92%, and from 9.1 to 9.2% at 110%. |
| A test of mixed sizes | For the same reason three vans were shed for one bus | The bus is shed if no other need covers half of the deficit. The generated nights did not change. |
| A default that no vehicle could meet | Vehicles were shed although none could be saved | Shedding starts only if a competing vehicle can be full. The reference nights did not change. |

A depot's demand on a total at first ignored its plan, which cost the other depots the deferred current. Leaving that out alone would lower the budget, the next plan would find too little capacity and stop deferring, and so on.
Remembering the budget from before the deferral would miss a total that falls meanwhile. So the owner reports both demands, the store divides twice while any depot defers, and plans go by the division without deferrals.

## How a plan reaches the allocator

| Option | Outcome |
|---|---|
| Ranks as priorities | Not built. The admission key has 8 bits, of which the operator's 201 priorities leave almost none. |
| Fixed floors from the plan | Not built. After a cut the first ranks would keep full floors, and a charger that cannot resume would be paused. |
| **Floors derived from the ranks in each allocation** (`Overlay`) | One linear pass, and no change to the allocator. |

The fallbacks of all plugged vehicles need not fit under a cap. So the guarantee is relative: a vehicle keeps its protected current as far as
the allocator would give it that without a plan. Those currents always fit, and a property test checks them under caps that the plan never saw.

## Options

Each row changes one thing, and gives the percentages short and stranded. `483bdcd0` and `79a62b56` have the variants, and the tool that compared them.
Tables differ in their nights and their starting point, so compare within a table.

### The order and the needs

The order is the departure less 70% of the charging time, with an hour of hysteresis. 48 nights at 92%:

| Variant | Short; stranded | Stops; changes |
|---|---|---|
| Equal sharing | 12.0; 4.3 | 0.6; 21 |
| The order with shedding | 1.16; 0.04 | 0.75; 9.6 |
| 50%; 90% of the charging time | 1.50; 0.08 and 1.26; 0.04 | 0.55 and 0.98 stops |
| Hysteresis of 30 minutes | 1.30; 0.06 | 1.13; 10.4 |
| Single-phase vehicles 30 minutes earlier; later | 1.18; 0.08 and 1.14; 0.06 | No change |
| **The limit follows the draw from 1.1 A unused**, not from 1.5 A plus 5% | 0.73; 0.02 | 0.72; 11.9 |
| A low draw bounds the need by the whole taper | 0.91; 0.04 | 0.87; 9.7 |
| **A low draw gives the position in the taper** | 0.33; 0.04 | 1.28; 10.4 |

The expected gain was in better scheduling, and the real one was in better knowledge. The last row trusts a taper curve that the
simulator shares, and real vehicles will differ. So an observation has a deviation of 1.5% of the battery, and is ignored if it is four deviations from the declaration.
On 120 nights, 0.79% were short without it, and 0.23, 0.20 and 0.36% with a deviation of 0.5, 1.5 and 3%.

Two later guesses failed. Vehicles paused in their taper were often short, so the taper's extra time got more weight: 0.19% short became 0.26% with 30% more, and 0.67% with 150%.
Less weight gave 0.24 to 0.92%. A bonus below 30 minutes of laxity gave 0.17%, with up to 14% more stops.

### Repair

Repair changes the present currents where a maximum flow shows that the order loses energy. 59 nights, with shedding at a margin of 30 minutes:

| Variant | 92% | 110% | Stops at 110% |
|---|---|---|---|
| **None** | 0.40; 0.14 | 8.7; 7.4 | 1.1 |
| Jobs in the minimum cut go first | 0.40; 0.11 | 8.7; 7.4 | 1.1 |
| The order's currents as the first slot's flow, then augmented | 0.36; 0.13 | 7.9; 7.3 | 2.0 |

Before shedding had a margin in time, the second kind lowered the short at 110% from 22 to 13%. That margin gives the same without the stops, so there is no repair.

### Shedding

In overload the order spreads the shortfall: 58% are short at 110%, against 33% with equal sharing. 120 nights at 110%, with 6% more charge as the only margin:

| Variant | Short; stranded |
|---|---|
| Shed those that need most from the minimum cut | 22.1; 7.6 |
| The same, counting no more than twice the deficit | 21.8; 7.4 |
| **Shed the largest whole needs among those in the cut** | 16.5; 5.8 |
| First row, without preferring vehicles that are short in any case | 26.7; 9.2 |
| First row, with 10% more charge | 20.7; 7.8 |
| First row, with departures 15 minutes earlier | 15.9; 8.1 |

A vehicle's charge in the cut was the obvious measure, and lost to its whole need. A margin in time beats one in charge. 59 nights, with 3% more charge:

| Minutes | 92% | 100% | 110% | Missing at 110%, where the optimum is 597 kWh |
|---|---|---|---|---|
| No shedding | 0.29; 0.04 | 18.8; 0.5 | 57.8; 13.1 | 736 |
| **20** | 0.24; 0.03 | 4.2; 2.3 | 9.6; 6.6 | 876 |
| 30 | 0.40; 0.14 | 3.8; 3.1 | 8.7; 7.4 | 953 |
| 30, once the needs do not fit at 0 | 0.21; 0.03 | 8.8; 2.3 | 15.4; 7.4 | 842 |

At 100% load, shedding strands 2.3% to spare 15% a small shortfall. That follows from the goal of leaving the fewest short.
Shedding the whole deficit in one batch, not half of it, missed 4% more energy.

Shedding by simulation adds vehicles while the forecast's count of short ones falls. After the flows it lowered 10.1% to 9.6% for 13 to 29% more time, which is not worth
a second mechanism. With flows without margins before it, it left 13.1%.

### Underdeclared nights

59 nights at 110%, with all needs 10% above their declarations:

| Calibration | Short; stranded | Flagged by 22:00 |
|---|---|---|
| None | 18.6; 7.4 | 7 |
| From finished sessions, with a prior of 10 sessions | 10.8; 6.9 | 32 |
| The same with a prior of 4 | 10.7; 6.8 | 39 |
| Also from tapers, with a prior of 10 | 10.3; 6.5 | 47 |
| **Also from tapers, with a prior of 4** | 10.1; 6.5 | 52 |
| That, and six vehicles finish early as samples | 10.1; 6.5 | 55 |

The flag compares the deficit with the standard deviation of the needs in the cut, and of the base load. Without the base load, 7 of 59 feasible nights were flagged at some time, and with it 2.
The faster calibration raised that to 5.

### Cost and peak

Needs raised by a flat margin would buy that margin at the evening's price, and most of it is never drawn. So the budgets plan the expected need, and end it early enough
for a high one. For `cost`, a vehicle that has left the minimum cut gets no dearer slot, and the order divides a slot's flow among the others.
A budget is a sum over the phases. 59 nights at 70%:

| Variant | Price above the optimum | Short | Stops |
|---|---|---|---|
| 5% more charge, 45 minutes and the time for a high need | 5.9% | 0 | 1.33 |
| No more charge | 4.6% | 0.04% | 1.26 |
| 15 minutes | 4.2% | 0.11% | 1.34 |
| Half the time for a high need | 5.0% | 0.02% | 1.33 |
| The present slot opens with those of its price, not before them | 5.5% | 0.02% | 1.23 |
| The cut alone, without a budget | 6.2% | 0 | 1.58 |
| Price bands of 1%, not 2.5% | 5.9% | 0 | 1.35 |

`cost` uses 3% and 40 minutes. For `peak` those gave 20.6% above the optimum, and no more charge with 30 minutes gave 16.7%, both with none short.

## Missing and wrong data

60 nights, before the calibration from tapers. Equal sharing leaves 1.4, 13.9 and 35.4% short.

| Snapshot | Short at 70% | 92% | 110% |
|---|---|---|---|
| Complete | 0 | 0.35 | 11.0 |
| Draw in whole amperes | 0 | 0.44 | 12.3 |
| No expected arrivals | 0 | 0.29 | 14.4 |
| Batteries stated at 60%; 150% of their size | 0 | 0.90; 1.08 | 29.2; 11.8 |
| No battery or target | 0.02 | 1.8 | 16.3 |
| No measured draw | 0 | 3.9 | 17.9 |
| No needs | 0.03 | 4.5 | 26.3 |
| No charger can resume | 0.03 | 3.5 | 25.0 |
| Half the departures unknown | 0.98 | 8.7 | 24.6 |

Deferring is less tolerant:

- Without expected arrivals, `cost` left 5.2% short at 70%. A caller must list them.
- Without a battery size it left 1.3% short at 45%, because of the taper. Assuming a full taper gives 0.24%, and 0.49% at 70%. Without an objective that assumption did harm (1.6 to 1.9% at 92%), so it applies only with one.
- If planning stops at 23:00 under `cost`, and equal sharing follows an hour later, 1.3 and 3.9% are short at 45 and 70%. The stale order leaves 0.5 and 3.0%, so it lasts 12 hours.

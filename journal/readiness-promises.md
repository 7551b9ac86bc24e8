# `ready` and `on_track` as promises

## The problem

The independent tests of a fleet's use, of public bug reports and of the clients, all run by a model, found 18 cases in which readiness was wrong or limits never settled.
Nearly all took a guess for a fact: any ended session of a charger for the vehicle's own, an upper bound of a limit for the current that a van gets, three phases for a van that had never drawn.

## The check

`TestReadinessIsAPromise` in `internal/testbed/night` runs four vans through the store, the reconciler and the reference chargers, with one of 13 faults, three objectives, three ratings, and a takeover in every second night.
In every tick, a `ready` van must have its need, and a charged one must not be `short`. A van that is `on_track` after the last fault must leave with its need.
It excuses a van's own limits until that van has been offered more than it draws, since nothing else can show them.
Before the change, 35 of its 52 nights failed, under all 13 faults. Now all pass, and so do 390 with `-fault-nights 30`.

## The design

| Question | One place | Replaces |
|---|---|---|
| Which departure has a session? | `findVehicleDeparture` and `findChargerDeparture`, for plugged and ended sessions alike | A search of the named charger's ended sessions |
| How much has a vehicle had? | `history.go` sums the consecutive sessions of one vehicle | The latest session alone |
| Is it full? | `getFullness`, with the answer `possiblyFull` | Three tests that differed |
| Has it stopped? | `sessionTracker`, which sees every report, and remembers a stop under 0 A | The state at the time of a plan |
| What does its charger offer? | `GetWattsPerAmp`, the model's divisor, and the fallback of a cut-off charger | Voltage times phases times the exposure |
| Is a connector free? | `placement.go` | Any number of expected vehicles on one charger |
| May it wait? | Only while its proven power suffices | Three phases at the charger's maximum |

The check found two faults that no case had. On 20 A, the flows and the forecast used the 4 A that are left beside a van of 16 A, although no van can. So a van was `on_track` and was shed later.
Both now leave out such a remainder. And a plan could swap a shed van for two that were on track, and swap back 5 minutes later. `keepForecasts` now keeps the earlier choice while it works.

## What failed

The stops in a session under `cost` at 70% load were 1.20, and 1.60 on the worst night.

| Attempt | Stops; on the worst night |
|---|---|
| Measure each vehicle before it is deferred | 2.04; 3.01 |
| Measure three of each declared model | 1.63; 2.40 |
| Measure one | 1.50; 2.20 |
| Also ask for no plan when a vehicle of a known model is measured | 1.24; 1.58 |

My guess was that the measurements themselves caused the rest of the third row. It was the plans: each one may reorder the vehicles at the edge of a budget.

## What it costs

| The six nights at each load | Before | After |
|---|---|---|
| Short; stranded at 92%, of 1,109 | 4; 1 | 2; 1 |
| Short; stranded at 110%, of 1,332 | 104; 87 | 109; 87 |
| Missing energy at 110%, over the optimum's | 1.83 | 1.86 |
| `cost`: price above the optimum at 45; 70% | 3.26; 4.61% | 3.30; 4.67% |
| `cost`: stops in a session at 45; 70% | 0.83; 1.20 | 0.96; 1.24 |
| `peak`: peak above the optimum at 45; 70% | 18.8; 17.0% | 18.8; 17.0% |
| Stops in a session on the worst night | 1.67 | 1.59 |

The loss at 110% is not traced. It was 107 short before `keepForecasts`. A margin of 2.2% for shedding instead of 3% gave 108 and 1.83, but was not run at the other loads, so it was not taken.

- A fleet that declares no `battery_kwh` and `max_amps` has the first row's stops under an objective: each van charges until its first sample.
- More vehicles are `unknown`: those that stop at 60 to 90% of their need without a state of charge, and those that were found stopped after a takeover.
- A van of a declared model that has fewer phases than all measured ones can still be deferred too long.
- A vehicle that draws nothing is admitted first again for a minute after a takeover, since that finding is not stored.

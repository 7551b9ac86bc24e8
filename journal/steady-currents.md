# Steady currents

## Problem

Two misses had one cause, that a plan gave each rank its full current:

- A depot that goes offline keeps the limits that it had. With departures, the less urgent vehicles had 0 A, so an outage from 01:00 left 232 of 844 short, against 85 without departures.
  The objective `steady` helped, but had to be chosen, and no expected vehicle got a fallback in a full depot.
- A limit followed each taper down ampere by ampere, and each step moved the last vehicle in the order too. That made 16.7 changes in a session (target 15), and left current unused between the steps.

## Method

Constants were chosen on 40 generated nights at each load (seeds 301 to 340), and checked on 40 others (501 to 540). Those runs use the allocator without leases. They estimate an outage from the
limits at its start, with the division of the offline limit approximated. The reference nights then ran through the reconciler with `bench night`.

## The taper

A vehicle in its taper now gets the lowest constant limit for a high need. That limit hides its draw, so its position follows the delivered energy.

| Limit in the taper | 92% load: short; changes | 110%: short; missing energy over the optimum |
|---|---|---|
| The draw, rounded up | 0.19%; 12.5 | 10.4%; 1.38 |
| The same, with the position from the energy | 0.23%; 12.5 | 10.4%; 1.38 |
| The draw, rounded down | 0.17%; 11.2 | 10.2%; 1.35 |
| 60% of the draw, but at least the steady current | 0.12%; 9.7 | 10.1%; 1.33 |
| The steady current for 60; 30 minutes before the departure | 0.14%; 9.7 and 0.10%; 8.7 | 9.9%; 1.33 and 10.1%; 1.31 |
| **For 45 minutes** | 0.12%; 9.1 | 10.2%; 1.32 |

Through the reconciler, the reference nights have 10.6 changes in a session at 92%, and 0.36% short. With `peak` it doubled the peak, because such a vehicle has no ceiling and its budget had counted only its steady current. So objectives do not use it.

## Outages

Vehicles short on the 40 tuning nights, without an outage and with one from 21:00, 01:00 and 03:00:

| Plan | 70% load, of 3,933 | 92%, of 5,158 |
|---|---|---|
| Equal sharing | 45; 1,031; 210; 78 | 578; 1,953; 1,464; 969 |
| The order alone | 0; 1,855; 835; 121 | 10; 2,968; 2,755; 2,114 |
| Always steady currents first, for a high need | 0; 875; 195; 20 | 74; 1,749; 1,933; 1,462 |
| The same for the expected need | 0; 767; 50; 11 | 82; 1,497; 1,486; 1,068 |
| For a high need, unless the forecast then has more short | 0; 875; 195; 20 | 58; 1,746; 1,980; 1,496, with twice the stops |
| For the expected need, while needs of 3% more fit | | 19; 1,855; 1,583; 1,164 |
| With standby current while needs of 25% more fit | 0; 628; 317; 62 | |
| With standby current while all steady currents fit | 0; 636; 183; 44 | |
| **Steady while 6% more fit, and standby while 40% more do** | 0; 553; 148; 14 | 2; 2,128; 1,564; 1,161 |
| That, and steady in any case until 9 hours before the departures | | 16; 1,960; 1,667; 1,114 |

The first guess was that steady currents cost nothing, since they use the same capacity. On a tight night they do. No vehicle finishes early, so the declared needs are not calibrated, vehicles that
were shed under the evening's base load stay shed, and all tapers fall into the last hours. That is 1% more short on every such night, against 25% fewer on the rare night with an outage.
So a tight night keeps the order, and **from about 90% load an outage is still worse with departures than without**.

| Held-out nights | Equal sharing | The plan |
|---|---|---|
| 45% load, of 2,157 | 1; 250; 5; 1 | 0; 96; 1; 0 |
| 70%, of 3,371 | 29; 814; 134; 44 | 0; 465; 40; 11 |
| 82%, of 3,951 | 154; 1,252; 603; 251 | 0; 961; 595; 179 |
| 92%, of 4,437 | 460; 1,709; 1,156; 762 | 13; 2,110; 1,458; 1,104 |
| 110%, of 5,308 | 1,631; 2,661; 2,407; 2,106 | 513; 3,475; 3,090; 2,632 |

The plan leaves no more short with an offline limit than without one (14 at 92%).

The first version folded each vehicle's steady current and its part of the rest into one turn, so that the overlay and the checkers could stay as they were. The estimate looked as good, but the reconciler left 68 of 844 short
from 01:00, 50 of them stranded. The worst-case shares have less room than the plan, and the last ranks lost all of theirs. With a turn of its own for the steady currents it is 6, and 147 from 21:00 (equal sharing: 85 and 244).

## With a site node

A site goes on planning, so its depot needs neither steady nor standby currents, and a plan may pause a vehicle that has a fallback. `bench night --offline-percent 100 --site-node --uplink-fails-at 18:00` gave:

| Nights | Short online | Offline |
|---|---|---|
| Six at 70% load, 844 vehicles | 0 | 0 |
| Three tight ones, 356 vehicles, with the base load at its maximum throughout | 26 | 26 |
| The same with their own base loads | 13 | 26 |

The whole difference is the meter. Its readings go through the store, so an offline site assumes the maximum.

## The need in the order

The urgency and the taper's limit first used the high need. On a tight night, vehicles with uncertain needs then finished early and left others short. They now add 35% of the difference to the expected need.

| Part of the difference | Held-out nights at 92%: short | At 110%: short; missing energy over the optimum | `vans-infeasible` through the reconciler |
|---|---|---|---|
| 100% | 0.32% | 9.7%; 1.31 | 13 |
| **35%** | 0.29% | 8.6%; 1.31 | 10 |

Nothing is short up to 82% load with either. With `cost`, 4 of 5,528 are short with both, and 2 instead of 1 on the reference nights at 70%. With an offline limit, the reference nights at 70% have the same outage figures, and the tight ones 294 short from 01:00 instead of 352.
Without one, an outage from 01:00 leaves 606 of 844 short instead of 562.
The other tables on this page are from before this change.
Other weights of the charging time (55, 85 and 100%) gained nothing, and neither did a bonus for tapering or single-phase vehicles.

## What still misses

`vans-infeasible` leaves 10 of 144 short, where the bound is 4, and the reference nights at 110% miss 1.83 times the optimum's energy (before 2.0, target 1.7). The bound knows the true needs, and ignores whole amperes and the 6 A minimum.
When it left 13 short, it missed 255 kWh beyond the bound, which are three more vehicles. 93 kWh are limits above the draw, 25 the minimum, 88 capacity that panels and phases leave unused, and 45 the last minutes.
The three or four others that were short lacked 1 to 3 kWh. Exact declarations saved only two of the 13.

The margins of the shedding only trade one figure for the other. At 110% on the tuning nights:

| Minutes; charge | Short | Missing energy over the optimum |
|---|---|---|
| 0; 5% | 17.4% | 1.21 |
| 10; 3% | 12.7% | 1.26 |
| **20; 3%** | 10.2% | 1.32 |
| 30; 3% | 8.7%, and at 92% load 0.27% instead of 0.12% | 1.40 |

# Fewer vehicles short on overloaded nights

## Problem

After the work on [readiness](readiness-promises.md), the six reference nights at 110% load left 109 vehicles short, against 104 in v0.5.0.

## The cause

No change explains it. These are 100 generated nights (seeds 701 to 800, 13,069 vehicles) on the allocator alone:

| Planner | Short; stranded | Missing energy over the optimum's |
|---|---|---|
| v0.5.0 | 1,132; 821 | 1.358 |
| With the work on readiness | 1,126; 824 | 1.363 |
| That, with the unusable remainders in the flows again | 1,129; 816 | 1.363 |
| That, without `keepForecasts` | 1,138; 824 | 1.357 |

v0.5.0 itself leaves 104 short on the reference nights through the reconciler, and 111 on the allocator alone. Any small change reorders a few vehicles and moves a night by up to 3, so six nights cannot tell 104 from 109.

## Options

Each row changes one thing from 1,135; 820 and 1.361, on the same 100 nights.

| Variant | Short; stranded | Missing |
|---|---|---|
| A vehicle that cannot be filled needs just its stay, and leaves 30 minutes later | 1,058; 831 | 1.401 |
| The same with 0; 120 minutes | 1,123; 821 and 1,060; 834 | 1.361; 1.481 |
| Such vehicles are shed unless the others fit 45 minutes early | 1,064; 843 | 1.452 |
| A need counts by its phase's share of the highest deficit; by its cube | 1,123; 818 and 1,148; 819 | 1.348; 1.339 |
| The limit in the taper fills a vehicle 30; 60 minutes early, not 45 | 1,136; 816 and 1,161; 825 | 1.356; 1.373 |
| 85% of the charging time in the order, with 15% more stops | 1,092; 828 | 1.382 |
| Later departures are shed first | 1,212; 830 | 1.313 |
| A margin of 4.5% in the shedding | 1,114; 842 | 1.374 |
| A margin of up to 35 minutes for all but the last departures | 1,123; 833 | 1.371 |
| **The first with 15 minutes, the square of the fourth, and the taper's 30 minutes** | 1,051; 820 | 1.351 |

Near the end of a night, the shed vehicles that could no longer be filled left the shed group. Their long charging times then made them the most urgent, and pushed the others into their last minutes.
The first version gave all such vehicles one urgency, so that those which were charging starved the rest. They now take turns.

## Other nights

| At 110% | v0.5.0: short; stranded; missing | Now |
|---|---|---|
| Seeds 1001 to 1100, on the allocator alone | 1,413; 1,049; 1.311 | 1,349; 1,061; 1.306 |
| Seeds 901 to 912, through the reconciler | 168; 117; 1.412 | 138; 116; 1.376 |
| The reference nights, through the reconciler | 104; 87; 1.833 | **112**; 84; 1.817 |

So the count on the reference nights has not returned. Choosing among equal variants by those six would only fit their noise. One that subtracts the margin from the unusable remainders left 110 short there, and 1,045 on the 100 nights. It was not taken.

## The noise of the reference nights

At aab17d6e they leave 114 short. Scaling each declared need by a random factor from 0.995 to 1.005 gives nights that no planner should tell apart. Through the reconciler:

| Planner | Short: unchanged; three such copies | Mean: short; stranded; missing kWh |
|---|---|---|
| v0.5.0 | 104; 110, 105, 104 | 105.8; 87.5; 7,451 |
| aab17d6e | 114; 107, 110, 108 | 109.8; 85.0; 7,320 |

So noise moves the count by up to 7, and about 4 of the difference may be real. Fewer are stranded and less is missing in every copy.

To look for its cause, the errors of the declarations were shuffled among each night's vehicles 8 times. These are the means on the allocator alone, where the standard error of the count is about 1:

| Variant | Short; stranded; missing kWh |
|---|---|
| v0.5.0 | 112.9; 87.0; 7,333 |
| aab17d6e | 112.9; 86.9; 7,181 |
| Without `keepForecasts` | 114.0; 86.4; 7,137 |
| With the unusable remainders in the flows | 113.2; 86.6; 7,175 |
| With an accepted rate rounded up, as in v0.5.0 | 113.0; 87.5; 7,175 |
| Without the phases' weights | 112.0; 88.4; 7,360 |
| With the taper's margin of 45 minutes | 112.1; 87.6; 7,229 |
| Without `hopelessMinutes`; with 30 | 112.1; 86.5; 7,148 and 110.5; 87.6; 7,458 |
| With a margin of 4% in the shedding | 113.6; 87.9; 7,242 |

No reverted change wins anything beyond that error. The only variant that does, 30 `hopelessMinutes`, leaves 4% more energy missing, and was not taken.
If the difference is real, it arises between the reconciler and the planner. That was not searched.

## False alarms

`is_infeasible` was set at some time on 8 of 100 feasible nights at 92%. Its deviation took the errors of the needs for independent, although an error of the calibration is the same in all.
With that term it is 1 of 100, and 95 of 100 nights at 110% are flagged at 22:00 with or without it. Of 45 vehicles with a forecast shortfall at 22:00 on the nights at 92%, 14 were short. That remains.

# Fallbacks that follow the vehicles

## The problem

Thirty seconds into an outage of the uplink or of the store's majority, each charger is at its configured fallback. With the default of 0 A a depot delivers nothing.
With 6 A at every charger, the worse depot of `bench offline` kept 36% of its current at 85% occupancy, and 14% at 30%, because most of that current sat at idle chargers.

## What bounds a fallback

| Option | Verdict |
|---|---|
| Longer leases | Not built. Every cut beside a silent charger would wait as long, in every depot. |
| A fallback above the limit, for vehicles that wait | Not built. One charger can be cut off alone and rise to it, so the ledger would have to reserve it anyway. |
| A fallback of at most the limit, and a second sum in the ledger (S19) | Chosen. The arguments for ratings, caps, steps and totals never used the size of a fallback, so they stand. Only the offline limit needs a new rule, which has the form of S5. |

The store already had a fallback ceiling for each charger. A restore loses the later ones, so it counts a charger below an offline limit at its `max_amps`.
The package `offline` only proposes shares. The authority grants them, so a wrong division cannot exceed the limit.

The simulation found three faults in the first version. A successor took an OCPP charger's fallback from a dead connection, on which the predecessor's lower one had never shown.
An `uncontrolled` charger's fallback rose before a restore was confirmed. And under a newly lowered limit, a successor repeated an OCPP charger's
last accepted fallback, which undid a cut whose reply had been lost. That took 7,600 schedules to show, and its seed is pinned.

Mutations remove the clauses of S19. One was not caught in 20,000 random and 10,000 directed schedules. It removes `followReleasedSteps`, which lowers the remembered fallback when a step
is released. The guess was that the grant for the cap's start does the same. But a disconnected charger gets no such grant: if it returns after the cap has ended and its neighbours have taken
its share, it gets its old fallback without headroom. A sequence with that absence catches the mutation in its third schedule.

## Wear of the flash

A fallback that tracked its limit would be written at every reallocation. Counting raises is enough to bound the rest, since a fallback can only fall so often without one.
A token bucket of 26 with one more an hour gives at most 50 in any 24 hours, and is one timestamp in the charger's record. A raise waits for that write, so a takeover cannot forget it.
A count by calendar day would allow 100 around midnight, and a sliding window needs 50 timestamps.

Small raises are made only while the vehicles lack over 2% of their ideal sum. A vehicle with a share keeps it unless another is ahead by 10 kWh or a quarter of the ranks, or they would take turns.
In twelve nights, chargers wrote 15 to 37 times on average and at most 69 times, of which at most 34 were raises.

## Idle chargers

An idle charger's share needs standby current, and an arrival must not wait for its withdrawal. The first reserve was twice the current of a tenth of the idle chargers, and left no benchmark depot any share.
It is now one arrival in 50. The benchmark's depots still have no such shares, because their vehicles use nearly all current.

With `bench --workload peak --scale 0.05 --network cellular`, in two runs each on a shared machine:

| p50 and p99 in ms | No offline limit | 100% |
|---|---|---|
| Convergence | 126, 299; 125, 308 | 127, 301; 127, 297 |
| Safety cut, 116 samples | 52, 191; 53, 234 | 59, 144; 62, 139 |
| Plug to limit, 259 samples | 203, 397; 203, 372 | 204, 431; 203, 410 |
| Grants a second | 972; 970 | 999; 1,006 |

A division takes 16 µs for 150 chargers and 1.0 ms for 10,000, every 2 s. In the six nights with departures and without an outage, the limit changed neither the energy delivered nor the vehicles short.

## Departures make an outage worse

The expectation was that a plan would help, because the most urgent vehicles get the limit. But they finish, their current stays unused, and the others stay at 0 A.
The table has the vehicles short, with an offline limit of 100%. The variants were chosen on these same nights.

| Order | 844 vehicles at 70% load: no outage | 01:00 | 21:00 | 1,106 vehicles, mostly tight: no outage | Stops then | 01:00 | 21:00 |
|---|---|---|---|---|---|---|---|
| Equal sharing | 53 | 85 | 244 | 218 | 37 | 348 | 465 |
| Urgency | 0 | 232 | 420 | 15 | 987 | 571 | 663 |
| Steady currents always protected | | | | 200 | 108 | 372 | 420 |
| Only while the forecast fits | | | | 18 | 5,006 | 454 | 542 |
| And then not for three hours | 0 | 6 | 235 | 17 | 1,344 | 476 | 596 |
| And only if every vehicle gets its steady current | 0 | 54 | 350 | | | | |
| And only if every urgent one does (chosen) | 0 | 15 | 283 | 15 | 1,114 | 517 | 596 |

The last condition is needed because the forecast serves protected currents by urgency, and the allocation first up to equal shares. Without it, an urgent van got 10 A of the 16 A that it needed, with a forecast that showed no shortfall.
That was the objective `steady` (e053406b has it), until [a default](steady-currents.md) replaced it.
A floor of 6 A left 41 instead of 102 of 151 short on one tight night with an outage at 21:00, and 4 instead of 1 without it.

No division before an outage can serve the vehicles that arrive later or reuse the current of those that finish. That takes a controller at the depot, for which the same setting is meant.

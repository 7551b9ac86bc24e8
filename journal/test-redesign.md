# Tests that survive a redesign

## Problem

Two kinds of test depended on the exact timing of the reconciler. With another jitter seed, and no other change:

- 112 of the 125 simulation seeds that had to keep failing passed. All draws of a schedule come from one generator, so one more message changes every later fault.
- 10 of the 23 scenario files changed, and one expected failure no longer occurred.

Every redesign would have had to discard those seeds, and the faults behind them would have become invisible.

## Scenario files

| Option | Result |
|---|---|
| Time ranges in place of times | Not built. One expiry moved from 18.1 to 14.5 s, so a range would hide a regression of seconds, and the order of lines changed too. |
| A fixed jitter of half the spread | Chosen. Every line is still compared exactly, and no seed or number of draws affects it. The simulation keeps pseudorandom jitter. |

## The causes behind the seeds

About 40 of the 125 seeds had never been traced. A temporary tool replayed each with the same faults and other latencies, and then removed
faults while the violation stayed. Most shrank to two to five faults, and the rest were grouped by their traces or by the earlier analysis.

| Cause | Seeds, about | Directed test | Failing schedules of 600 |
|---|---|---|---|
| A step to 0 A stays until a restore is confirmed | 45 | `TestKnownFaults`: "step of a cap that a restore has lost", "step of a total after demand has moved" | 462, 180 |
| A worst-case share cannot rise until then, and a meter stops | 22 | "stopped meter before a confirmation" | Existed |
| A device is retired before then | 3 | "retirement before a confirmation" | Existed |
| A stall of the owner's clock withdraws `secured` | 20 | `TestCapStaysSecuredAfterAStallDuringAnElection` | Existed |
| A metered cap loses `secured` | 3 | `TestMeteredCapStaysSecuredUntilItsStart` | Existed |
| A step back of the store's clock ends the readings | 10 | `TestNoVehicleStopsAlthoughThereIsRoom`: "clock that is set back beside a meter" | Existed |
| A silent charger counts at its stored ceiling after a takeover | 7 | "silent charger at its ceiling under a cap", and "under a total" | 173, 135 |
| A meter stops just after a takeover | 4 | `TestMeterThatStopsAsAControllerStartsStopsNoVehicle` | Existed |
| A neighbour leaves too late for a step to rise | 2 | "slow charger whose step rises late" | 14 |
| A stopped OCPP session ends on a later connection | 2 | "OCPP session that ends on a later connection" | 21 |
| A slow charger discards its renewals | 1 | "slow charger that discards its renewals" | 16 |
| A frozen clock prolongs a hold | 1 | "frozen clock beside a silent charger" | 432 |
| An overdrawing charger counts at its former maximum | 1 | "lowered maximum of an overdrawing charger" | 130 |
| A renamed depot's charger drains in two depots | 1 | `TestNoVehicleStopsAlthoughThereIsRoom`: "unreachable draining charger" | Existed |
| An arrival meets a withdrawal that is a safety cut | 1 | The script `earlier-arrival-during-standby-withdrawal` | Existed |
| A deposed owner takes a sample for an overdraw | 1 | Fixed with the evidence for `enforced` | |
| The oracle is wrong (3513002414, 95348015183) | 2 | None; the sweep counts them | |

Without the restore, the takeover or the frozen clock, those five sequences fail in 0 or 1 of 600 schedules.

**What failed.** The first sequences only repeated the shrunken faults on random sites, and relied on the oracle's general check of P8. Six of 14 never failed in 600
schedules; that check excuses much, such as a stored ceiling under a pending cap. The sequences that work construct a cap with just enough room, and assert that no vehicle stops.
The sequence of the slow charger failed only once the owner had not yet seen that the charger is slow.

Recording each seed's faults as data was rejected: one more draw in the creation of a site would invalidate all of them.

## What replaces the seeds

- The directed sequences. Each runs 200 seeds, and up to 2,000 while none has failed, so that a change of timing hides no fault.
- `TestSweep` allows 20 violations of P4, P8 or the status checks in 500,000 schedules, and none of anything else. It runs each tolerated schedule again for safety alone.
- The 125 seeds are still checked for safety. The default run still allows no violation at all.

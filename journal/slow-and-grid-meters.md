# Slow meters, and meters that include the chargers

## Slow meters

A reading is stale after 9 s. A meter that reports every 15 s thus cut its chargers to their worst-case shares four times a minute.
The options were compared on paper, and only the chosen one was built.

| Option | Verdict |
|---|---|
| A duration for each reading | The 10 s are in the dating of revisions, the leads of two meters, the hold of a takeover and the renewal of steps. Two meters with different durations would break the rule that the older reading ends first. |
| The meter's script repeats its last value | It needs no change, but nothing bounds or confirms the longer overload, and two repetitions of one wrong value become the observed maximum. |
| The api node repeats it | It has no state, and its failure would end the reading. |
| **The store repeats it each second, under a new revision** | Chosen. An owner sees a meter that reports every second, so S17 is unchanged. All depots are repeated in one entry, at the whole second. |

A reading that has ended, as in an outage of the store, is not repeated: after a restart the store's clock may understate its age.
A repetition goes by the lower of the period at the time of the reading and the present one, so an edit extends no reading.

## The grid meter

Most sites have one meter, which measures the chargers too. The base load is its reading less the chargers' draw, but a native sample is up to 5 s old,
an OCPP one a minute, and both have only the most loaded phase.

| Where to subtract | Verdict |
|---|---|
| In the owner, after the store | The store's observed maximum, totals and restores all take a reading for the base load, and so do the three checkers. Each would need a second case. |
| In the bridge, from status | A status has no dates of samples, and costs a report of the whole depot each second. |
| **In the owner, before the store** | Chosen. The api node asks the owner and writes its estimate, at the cost of one call. Everything after that is unchanged. |

| How to subtract | Verdict |
|---|---|
| Reading less the samples | An increase shows in the meter before the samples, passes for a rise of the base load, and is undone. A cut does the same until the vehicles have followed, and causes the next. |
| Reading less the exposure | Stable, but a limit that a vehicle does not use hides as much base load, for as long as that lasts. |
| The exposure at once, and the samples once they agree for a whole window | Built first. In 1 of 1,000 schedules the fuse was still overloaded after 12 s: the cut fell on limits that were not drawn on that phase, and each further round took 6 s. |
| The same, but the samples at once while the meter shows more than the cap | 3 of 6,000. I had held the highest sample for 6 s, so a vehicle that left as the load rose hid that rise, and each cut started the hold again. |
| **The same, and no hold once the overload has lasted 6 s** | Chosen. None of 6,000. It may cut further than needed for one window. |

A vehicle without a usable sample is part of the base load, so each ampere that it gains comes back as a rise. A whole step towards the window's value would then
oscillate. Half a step reaches the fixed point in one window.

The sample of the most loaded phase must not be subtracted from all three. With a single-phase vehicle, a base load of 30 A then counted as 6 A in the simulation.

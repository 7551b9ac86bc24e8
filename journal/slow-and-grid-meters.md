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

## Readings and samples of different times

The window took the highest of many readings to remove the error of any one. That failed for a slow meter, whose window has two, and for a sample older than the window.
The simulation had neither. `TestGridMeterSchedules` holds the base load constant and varies the meter's period, delay and unit, the voltage, the sample intervals, tapers, plug events and takeovers.
Before the change, 10 of its first 200 schedules had an estimate below the load or above its maximum.
Random plug events rarely hit two successive readings, and the mutation without the rule for a fall survived 4,000 schedules. So half of the slow meters now get an arrival before each reading.

| What a fall subtracts | Verdict |
|---|---|
| The lowest sum of the draws in the last 6 s | Rejected on paper. A vehicle that has tapered shows that only later, and an arrival hides a neighbour's taper in the sum. |
| The sum less all falls of single chargers since | Rejected on paper. It needs no state for each charger, but adds up the noise of every sample. |
| **For the window's first reading, each charger's lowest sample from 6 s before it until one sample lag after it** | Chosen. A sample that is older than the lag counts as 0, so each charger has one on either side. |

The owner records the exposure of each circuit with a base load in every scan, and each charger's draw only while a grid meter reports. The ledger's own peaks last only 1 s.
Without 6 s of exposures, the rating stands in for them, which delays a cut for a load above the maximum but latches no false one.

A reading far below the samples is either a taper or a failed meter, and only the next sample tells which. Native chargers send that within 5 s, and only they use freed current by default, so they still refute a reading at once.
OCPP samples do so after a window.

What remains:

- A dip between two samples that coincides with every reading of a window is invisible in the data.
- A load above the stated and the observed maximum follows the present samples downwards. [Holding it for a window](bugs/grid-meter-taper-above-maximum.md) would let one wrong reading become the observed maximum.
- In watts, the test for an overload uses the nominal voltage. At 90% each increase would pass for an overload until its samples arrive, and be undone. An overload within that margin that unused limits hide waits for the window.

Firmware that reports its power without its current proves about 30% less on three phases, since the voltage may be high and the phases unequal.

The other cost is time. The first window begins 6 s after the first reading, or a period later with a slow meter. A reading just after an increase proves less, so the unit test's fall from 300 A to 10 A frees its last 50 A after 75 s instead of 45 s.

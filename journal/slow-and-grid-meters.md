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

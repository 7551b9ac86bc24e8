# A former owner's late events were replaced by a `gap`

It was listed among the known faults.

**How it showed.** A site returned after a controller had served its depot. Its plugs, faults and risks were lost for every subject that the controller had reported.

**Cause.** Appending them would leave a reader with an old state, so the store [dropped them](../stable-records.md#what-cannot-be-fixed).

**Fix.** The gap lists them in `late_events`. A reader that follows states reads them again, as after any gap, and one that keeps a log misses nothing. Owners add the previous state to each change, so that an end needs no stored start.

**What else was considered.** Events with a flag would mislead a reader that does not know the flag.

**Test.** `TestLateEventsOfAServedChargerAreListedInAGap`. **Cost.** An end whose start is in another report has no vehicle. The events of a depot are still not in order: holding back the successor's has no bound.

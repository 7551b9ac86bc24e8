# A successor reported a cap as enforced by a reading that had ended

- **Found by** a sweep of the simulation, run by a model: seed 420046962 of `TestSchedules`, as a violation of P1.
- **How it showed:** 6 A beside a worst-case base load of 21 A, under a new cap of 20 A that read `enforced`.
- **Cause:** Once one meter's reading is stale, grants may move to another meter's. A successor recognized that only by the lag between the two readings. The second meter had stopped too, 6.9 s after the first and so below the threshold of 7.5 s, and the successor expected all limits to end with the first reading.
- **Fix:** At its first confirmation, a successor takes each inherited reading for outdated that is stale by the store's clock and has a later one beside it.
- **Test:** `TestRegressions/takeover_after_two_meters_have_stopped`, with a mutation.
- **Cost:** After such a takeover, a cap can read `blocked` until the chargers have answered, which the known faults list.

# An added OCPP charger was granted current that others held under a secured cap

- **Found by** 500,000 new schedules at be465d4, of which 75,000 had edits.
- **How it showed:** In seed 87354212559, a charger at 0 A was added 2 s before a secured cap of 10 A. It got 7 A while its neighbour's vehicle was still settling from 9 A.
- **Cause:** Until its setup, an OCPP charger counts at its hardware maximum, so its step ceilings rise to that without headroom. A charger may keep its step ceiling, on the assumption that it once had headroom.
- **Fix:** While its fallback ceiling and its ceiling at a start are at the hardware maximum, a charger keeps only what its latest grant has at that start, or before the first grant its known limit. More needs headroom.
- **Tests:** `TestAddedChargerRisesIntoNoStepCeilingThatOnlyItsHardwareMaximumCaused`, and the seed in `TestFixedCounterexamples`.
- **Cost:** A charger that is set up just before a scheduled cap waits for its neighbours' lower steps.
- **Not changed:** An uncontrolled charger is limited by admission control alone. Adding one withdraws `secured`, as does any charger before its setup.

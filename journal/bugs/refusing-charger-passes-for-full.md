# A charger that refused its profiles cost its vehicle its precedence

- **Found by** a sweep of the simulation, run by a model: seed 900007407 of `TestOfflineSchedules`.
- **How it showed:** Five minutes after its charger had recovered, a vehicle was still paused in favour of one with more energy (P4).
- **Cause:** A failed write had deleted the leased profile, so the vehicle had 0 A while its last accepted limit was 11 A. After a minute of such samples it counted as drawing nothing. That ranks it last, and outlasts a pause.
- **Fix:** While a charger refuses grants, its samples say nothing of what its vehicle needs. They still prove an overdraw.
- **Test:** `TestSamplesOfARefusingChargerCostItsVehicleNoPrecedence`, and the seed. It was not run on real processes.
- **Cost:** None known.

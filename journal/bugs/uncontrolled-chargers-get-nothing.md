# With the default trust, a vehicle got 0 A under a roomy cap

- **Cases:** `ocpp-uncontrolled-chargers-get-nothing`, `fixes-offline-neighbour-strands-uncontrolled`
- **Found by:** the independent test of OCPP, run by a model.
- **How it showed:** The only vehicle at six chargers got 0 A under a cap of 150 A, while `explain` said 32 A.
- **Cause:** An increase needed headroom beside each idle neighbour's hardware maximum. Only chargers with an unfinished setup shared what they had given up.
- **Fix:** All connected chargers without trust that accept their limits share it. `explain` gives the accepted limit if that is below the target.
- **Tests:** `TestOnlyVehicleAmongUncontrolledChargersGetsItsTarget`, `TestExplanationOfAnUncontrolledChargerHasItsLimit`
- **Cost and remainder:** Admission control runs every 100 ms in each depot with such a charger; its CPU time was not measured. An offline one still counts at its maximum, and can keep a neighbour at 0 A.

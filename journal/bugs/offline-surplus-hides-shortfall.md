# Vehicles kept under 95% of an offline limit on mixed phases

- **Found by:** a sweep of the simulation, run by a model (`950013196@TestOfflineSchedules`).
- **How it showed:** Two single-phase vehicles kept 12 A and 14 A, and a three-phase one 10 A, of 24 A on each phase. No fallback rose.
- **Cause:** Small raises are made only while the shares lack over 2% of their ideal sum. The surplus of 2 A on one phase offset the 2 A that the third vehicle lacked on all three.
- **Fix:** They are also made while the sum that counts each of a vehicle's phases lacks over 2%.
- **Cost:** More raises in such depots, within the same budget for each charger.
- **Test:** `TestSurplusOnOnePhaseHidesNoShortfallOfAThreePhaseVehicle`. It was not run on real processes.

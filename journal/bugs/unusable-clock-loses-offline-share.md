# A charger with an unusable clock lost its share of an offline limit

- **Found by** a sweep of the simulation, run by a model: seed 900001728 of `TestSiteOCPPSchedules`.
- **How it showed:** A vehicle charged at a fallback of 15 A. When its charger's clock turned out to be 35 s ahead for good, it was sent 0 A (P8).
- **Cause:** Such a charger's demand is limited to its fallback, but that was the configured one of 0 A. So it passed for idle, and lost its share.
- **Fix:** Below an offline limit, the charger's share counts as its fallback.
- **Test:** `TestChargerWithAnUnusableClockKeepsItsShareOfAnOfflineLimit`, and the seed. It was not run on real processes.
- **Cost:** None known. A share that a cap has lowered does not rise again while that vehicle charges.

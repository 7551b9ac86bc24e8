# An edit soon after a takeover stopped a vehicle

- **Found by:** a sweep of the simulation, run by a model (`950000343@TestOfflineSchedules` and `950005491@TestSiteSchedules`).
- **How it showed:** A circuit was renamed while a vehicle still counted at its inherited ceiling, or a new site got any edit while a charger was silent. A neighbour stopped, although no rating or cap had changed.
- **Cause:** An edit takes the bounds of the sums from the store. The store voids them for a renamed circuit and its root, and has none for a site. The ceilings of the chargers then added up to more than the rating, which passed for an overload.
- **Fix:** The owner keeps its own bound for each counter whose chargers were all on one counter before, and may draw no more than before. That bound only decides whether cuts are needed. It frees no current, and proves no cap.
- **Rejected:** Reusing the presumed sums of a restore, which suspend the writes of sum ceilings. Setting the ledger's bound, which would prove caps from knowledge that the store lacks.
- **Cost:** One pass over the chargers' counters in each edit.
- **Test:** `TestRenameAfterATakeoverStopsNoVehicleBesideASettlingOne` and `TestEditsAtANewSiteStopNoVehicleBesideASilentCharger`. Two others in that file check that a lower rating and a later increase end the bound. It was not run on real processes.

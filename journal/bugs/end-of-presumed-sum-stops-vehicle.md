# The end of a presumed sum stopped a vehicle beside a slow charger

- **Found by** a sweep of the simulation, run by a model: seed 870010052 of `TestSiteSchedules`.
- **How it showed:** 51 s after a site's restart, an OCPP vehicle was stopped although all minimums fitted beside a silent charger's maximum (P8).
- **Cause:** For one lease, a successor presumes that the caps still hold. Then the silent charger's ceiling made the rating a pending safety cap, for which a prompt vehicle is paused until a slow neighbour has followed its cut.
- **Fix:** A pending cap remembers the presumed sum. While that fits the ratings and safety caps, and no load has risen, all are cut and none is paused for a slow neighbour.
- **Test:** `TestEndOfAPresumedSumStopsNoVehicleBesideASlowCharger`, and the seed. `TestSafetyCapBelowAnEndedPresumedSumWaitsForNoSlowCharger` shows that a new cap still pauses. It was not run on real processes.
- **Cost:** If the presumption was wrong, the rating holds one slow answer later, after a lease in which it did not.

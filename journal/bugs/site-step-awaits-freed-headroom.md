# A site left a step at 0 A after a clock jump

- **Found by:** a sweep of the simulation, run by a model (`960100128@TestSiteMeterSchedules`).
- **How it showed:** A correction of the store's clock brought a scheduled cap 12 s close. A vehicle stopped at the start, although its target was 10 A.
- **Cause:** A charger counts without its late steps until it has acknowledged a new grant. That acknowledgement changes no ceiling, and a site reviewed the chargers that wait for headroom only after a change of one.
- **Fix:** It also reviews them once any sum of a horizon has fallen.
- **Test:** `TestSiteRaisesAStepOnceAJumpDelaysNoOther`. It was not run on real processes.

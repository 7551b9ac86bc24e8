# An offline site misses a correction of the store's clock

- **Found by** a model's review of the simulation's exemptions. `withdrawEndingCaps` excuses a cap from its end by the clock that the site still has.
- **How it showed:** The store's clock is set back by an hour while a site is offline. The site ends a cap of 0 A an hour early. Under a total of 60 A, the other depot kept its 30 A while the site could draw its offline limit of 50 A.
- **Cause:** The site extrapolates the store's clock from its last confirmation, and the store counted its budget until the end by the new clock.
- **Fix, for totals:** A step back outdates the report of each site on a budget that ends. Until the site reports again, that budget bounds it only until its end by the old clock. The other depots then make room, as for a [missed schedule](../offline-sites-in-totals.md). It takes effect at version 6.
- **Test:** `TestOtherDepotMakesRoomForASiteThatHasMissedAStepBack`. It was not run on real processes.
- **Cost:** After a step back, such a total is not `enforced` until its sites have reported.

**No fix is possible** for the site's own caps. It receives nothing in the outage, whether or not the clock is corrected. Without a correction it must end the cap on time, or a daytime cap lasts all night (D10).
Its wall clock is no evidence: a correction shows that all servers had shared an error, and an offline machine has no better source. So the exemption stays, and `TestKnownFaultOfAStepBackThatASiteMisses` shows the fault without it.

Such a cap reads neither `secured` nor `enforced` meanwhile. Only the site can answer for it, and only after a confirmation that it has requested since the query. That confirmation carries the correction.

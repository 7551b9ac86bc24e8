# A short OCPP lease ended before an offline site renewed it

- **Found by** the simulation, run by a model.
- **How it showed:** With `lease_seconds: 30` and a settle time of 5 s, a charger dropped to its fallback in the first 10 s of an outage (P8).
- **Cause:** Such a lease has 21 s, and is renewed every 10 s. A site with a binding offline limit renewed nothing until 10 s after its last confirmation.
- **Fix:** From 2 s without a confirmation, the site switches to its offline limits as soon as a waiting renewal has under 4 s left. With 2 s it came too late, since its Steps can be over a second apart.
- **Test:** `TestSiteRenewsAShortOCPPLeaseAtTheStartOfAnOutage`. Its earlier form also took an increase in transit for an expiry. It now starts the outage at the worst moment, and failed 8 of 10,000 schedules without the fix. It was not run on real processes.
- **Cost:** A depot with such a charger can be cut to its offline limit by an outage of under 10 s. A renewal can still wait for a slow neighbour's cut, which has its own test.

# Over a slow uplink no cap read `enforced`, and a site served no OCPP charger

Case: `sites-slow-uplink-never-enforced`. Found by the independent test of the core, run by a model.

**How it showed.** With a round trip of 1.3 s, every rule of the depot read `saved` for ever. An OCPP charger drew 32 A under a cap of 10 A, and no status named a problem.

**Cause.** A rule's status takes two round trips, and had 2 s. The site discarded each reading of the store's clock that took over 1.2 s, so its gateway never had a time. No document stated a limit.

**Fix.** One constant, `MaxSiteRoundTrip`, gives both timeouts. It is 1.5 s, because with the period of 0.5 s a site otherwise takes itself for offline. A slower reading's further uncertainty is added to the difference that the gateway checks, so that check is no weaker. Beyond the limit the site is not ready, and says why.

**Rejected.** The store's revision in the query would save one round trip, but a rule's status also needs the confirmed time.

**Test.** `TestSiteUsesASlowUplinkUpToItsLimit`.

**Cost.** In the 5 s before a silent site counts as offline, a query waits for it for 3.2 s instead of 2 s.

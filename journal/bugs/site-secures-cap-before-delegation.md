# A site reported a cap as `secured` before its delegation was stored

- **Case:** seed 77200150 of `TestSiteSchedules`
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A site node took over a depot, and none of its writes reached the store. It reported a scheduled cap as `secured` once the chargers had answered their fences. It then lost the depot, and its successor withdrew that answer.
- **Cause:** A site counts its own step ceilings, which it keeps in memory. That is sound because a delegated record tells a successor that the steps are unknown (D10). Before that record is stored, the successor finds the predecessor's ceilings, and may keep current under them without headroom.
- **Fix:** Until a charger's delegation is stored, the future caps count the higher of its stored ceiling and the site's own.
- **Rejected:** Reporting no cap as `secured` until then. That would withdraw each cap that the predecessor had secured.
- **Tests:** `TestSiteSecuresNoCapBeforeItsDelegationIsStored`, `TestCapStaysSecuredWhileASiteAwaitsItsDelegation`
- **Cost:** After a site's start, a new scheduled cap reads `secured` one write later. A charger that first connects in an outage frees no step ceiling until the link returns.

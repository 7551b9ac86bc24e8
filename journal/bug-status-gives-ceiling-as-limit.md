# Status gives a silent charger's stored ceiling as its limit (open)

- **Found by:** an independent review of the recorded load, run by a model.
- **How it showed:** After a takeover or restore, `limit_amps` was above the limit in force.
- **Cause:** `getLimitInForce` takes the exposure for a charger that has not answered this owner.
- **Fix:** None was tried, for lack of time. The owner does not know that limit, and the stored target could be too low.
- **Expected failure:** `TestStatusGivesNoStoredCeilingAsTheLimitOfASilentCharger`

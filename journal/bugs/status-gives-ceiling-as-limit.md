# Status gave a silent charger's stored ceiling as its limit

- **Found by:** an independent review of the recorded load, run by a model.
- **How it showed:** After a takeover or restore, `limit_amps` was above the limit in force, and `explain` stated it as a fact.
- **Cause:** `getLimitInForce` takes the exposure for a charger that has not answered this owner. The API expected 0 A for such a charger, and so never said that its limit was unknown.
- **Fix:** The report has `limit_is_upper_bound`. `explain` then says "an unknown limit of at most", and the CLI and the dashboard "up to".
- **Rejected:** Reporting 0 A or the stored target. Either can be below the limit in force, and an existing client would take it for that.
- **Test:** `TestStatusGivesNoStoredCeilingAsTheLimitOfASilentCharger`, and a case in the API's test of explanations.
- **Cost:** One optional field. A client that ignores it gets the ceiling as before.

# Status showed 0 A for an OCPP charger whose limit was unknown

- **Found by** the independent tests of takeovers and restores, run by models.
- **How it showed:** After a takeover or a restore, chargers that held 6 to 32 A had `limit_amps` 0 without `limit_is_upper_bound`, and counted as paused.
- **Cause:** The first `Status` of an OCPP connection counts as the answer to a fence, but shows no limit. Status took that lower bound of 0 A for the limit.
- **Fix:** Until the charger has accepted or refused a grant, status has its exposure with that flag, as for a charger that has not answered.
- **Test:** `TestLimitOfANewConnectionIsAnUpperBoundUntilItAcceptsAGrant`.
- **Cost:** A paused vehicle on such a connection counts as charging meanwhile, in the summary and in the shortfalls.

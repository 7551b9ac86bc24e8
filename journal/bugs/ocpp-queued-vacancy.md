# A status from a charger's queue stopped its next vehicle

- **Found by** the independent test of real clients, run by a model. Cases: `clients-stale-status-stops-vehicle`.
- **How it showed:** A vehicle that had begun to charge while its charger was offline was stopped at the reconnect.
- **Cause:** The charger sends its old statuses one by one, and each waits for the CSMS. An old `Available` ended the demand until the next arrived.
- **Fix:** An old vacancy ends the demand only if no other status follows within 6 s.
- **Tests:** `TestOldVacancyEndsTheDemandOnlyIfNoVehicleFollowsIt`.
- **Cost:** Such a charger keeps its share for that long.

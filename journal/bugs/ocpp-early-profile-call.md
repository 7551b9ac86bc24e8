# The CSMS's profile calls got false answers directly after a reconnect

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-csms-profile-refused-after-connect`.
- **How it showed:** The CSMS got `Unknown` and `Rejected`, its own profile of 0 A stayed, and the vehicle did not charge.
- **Cause:** Until the first grant is answered, the gateway does not know whether such a profile could lift the limit, and it answered in the charger's name.
- **Fix:** These calls wait for that answer, and get `InternalError` after 10 s.
- **Tests:** `TestProfileCallOfTheCSMSWaitsForTheFirstGrant`.
- **Cost:** Later calls of the CSMS wait behind them.

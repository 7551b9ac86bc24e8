# The setup of a model that rejects a held profile id repeated every second

- **Found by** the independent test of the fixes, run by a model. Case: `fixes3-held-profile-id-loops-setup`. The fix for [foreign profiles](ocpp-foreign-profiles.md) had caused it.
- **How it showed:** The charger accepted 120 profiles a minute at a constant limit, which wears its flash.
- **Cause:** The model accepts the lease and rejects its repetition. That restarted the setup, and reset its retry delay to a second.
- **Fix:** The delay survives that restart, and so grows to a minute.
- **Test:** `TestSetupOfAModelThatRejectsAHeldIDBacksOff`.
- **Cost:** None.

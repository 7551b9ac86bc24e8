# After an edit of limit_mode, a default profile of the CSMS overrode the lease

- **Found by** the independent test of the fixes, run by a model. Case: `fixes3-limit-mode-edit-keeps-csms-default`. The fix of the [setup](ocpp-setup-lifts-limit.md) had caused it; cd1c64c does not have it.
- **How it showed:** Two uncontrolled chargers drew 64 A under a cap of 40 A after an edit to `transaction_default`. The CSMS had set a default profile at level 1 while that was harmless.
- **Cause:** To spare its flash, a charger without trust has the lease's level cleared only once. The flag for that named no purpose, so the clear of the maximum profiles counted for the default profiles too.
- **Fix:** The gateway remembers the purpose, and forgets it with a grant of the other one.
- **Test:** `TestSetupClearsTheLevelOfTheLeaseAgainAfterAnEditOfLimitMode`.
- **Cost:** Two profile writes after such an edit.

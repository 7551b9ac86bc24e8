# The CSMS's Pending for a replayed boot was ignored

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-pending-boot-blocks-billing`.
- **How it showed:** After an outage with a boot, the CSMS answered every billing message with `SecurityError`.
- **Cause:** The gateway had accepted the boot itself, and discarded the CSMS's reply whatever it said.
- **Fix:** The gateway repeats the boot after the CSMS's interval or its `TriggerMessage`, and treats the time until the acceptance as an outage. Status names it.
- **Tests:** `TestBootThatTheCSMSLeavesPendingIsRepeated`.
- **Cost:** None.

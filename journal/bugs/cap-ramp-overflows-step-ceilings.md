# A ramp of caps overflowed the step ceilings of a record

- **Cases:** `grants-cap-ramp-overflows-step-ceilings`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** In a metered depot with an OCPP charger, all vehicles stood at 0 A for 40 s under caps that left each 50 A.
- **Cause:** Ten horizons with and without readings need up to 22 steps, and a record held 12. The owner then kept the written ones, among them a step to the fallback.
- **Fix:** A record holds 22 steps.
- **Rejected:** Fewer horizons in a metered depot. Its OCPP chargers would then take later caps early, which the extra horizons exist to prevent.
- **Tests:** `TestRampOfCapsBesideAMeterAndAnOCPPChargerOnlyStepsDown`
- **Cost:** 80 bytes more of the store's memory for each charger. A grant still holds 8 steps, so caps that are 1 s apart can apply about 2 s early.

# A second boot cancelled the setup for good

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-second-boot-cancels-setup`.
- **How it showed:** An idle charger counted as 32 A, and the only vehicle had 0 A after 130 s.
- **Cause:** A boot resets the setup, only a grant starts one, and a limit of 0 A is never renewed.
- **Fix:** After a boot, the gateway writes the latest grant again if it is that of a setup.
- **Tests:** `TestSetupIsRepeatedAfterASecondBoot`.
- **Cost:** None.

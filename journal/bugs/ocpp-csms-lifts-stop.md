# The CSMS could make a disabled connector operative

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-csms-operative-lifts-stop`.
- **How it showed:** 64 A flowed on a 40 A fuse, without end.
- **Cause:** The call was relayed as harmless, and the gateway made a connector inoperative only once.
- **Fix:** A connector is operative only if both allow it. The CSMS gets `Scheduled`, and the gateway carries the call out once sessions fit. A new transaction at a disabled connector makes it inoperative again.
- **Tests:** `TestConnectorIsOperativeOnlyIfTheGatewayAndTheCSMSAllowIt`, `TestConnectorThatHasForgottenItsAvailabilityIsDisabledAgain`.
- **Cost:** None.
- **Found by the independent test of the fix,** run by a model: a disabled EVSE stayed so if the cap ended while the CSMS had its 2.0.1 station inoperative (`fixes-station-availability-strands-evse`). The two states are now separate; see `TestEVSEIsEnabledAgainWhileTheCSMSHasDisabledItsStation`.

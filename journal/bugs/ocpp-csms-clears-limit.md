# After a boot, the CSMS could clear the gateway's default profile

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-csms-clears-limit-after-boot`.
- **How it showed:** 64 A flowed on a 40 A fuse.
- **Cause:** The filter asked for the form of the next grant, which a boot resets.
- **Fix:** It also asks for the form of the last accepted one, which the gateway keeps across connections.
- **Tests:** `TestCSMSCannotClearADefaultProfileOfTheGatewayAfterABoot`.
- **Cost:** None.

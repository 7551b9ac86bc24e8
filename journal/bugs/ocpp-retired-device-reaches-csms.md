# A retired device reached the CSMS under its replacement's id

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-retired-device-reaches-csms`.
- **How it showed:** In 20 s the gateway opened 76 connections to the CSMS for it, and relayed its `StartTransaction`.
- **Cause:** The gateway dialed the CSMS before the owner had checked the device.
- **Fix:** A depot's claim lists the bound and retired devices. For any other device, and for an id in no depot, the gateway dials only after the owner's first frame.
- **Tests:** `TestDeviceIsExpectedUnlessItsClaimExcludesIt`, `TestExcludedDeviceReachesTheCSMSOnlyOnceTheOwnerAdmitsIt`, `TestRefusedDeviceDoesNotReachTheCSMSAgain`.
- **Cost:** Such a charger, if it offers both versions, may reconnect once for the one that the CSMS chooses.

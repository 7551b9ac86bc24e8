# The setup deleted its own profiles on older libocpp

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-setup-deletes-own-guard`.
- **How it showed:** A trusted charger had no guard, and another drew 32 A under a cap of 0 A.
- **Cause:** That firmware ignores an unknown id in `ClearChargingProfile`, and the call had no other criterion.
- **Fix:** In 1.6 every clear by id also names a purpose, the CSMS's too. If a setup's clear by id or connector removes anything, the lease and the guard are written again.
- **Tests:** `TestClearOfAnUnknownIDLeavesTheGuardAndTheLease`, `TestCSMSCannotClearTheLeaseByAnUnknownID`.
- **Cost:** The CSMS's clear by id takes two calls in 1.6.

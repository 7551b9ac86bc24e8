# An early remote stop reached the charger under the CSMS's transaction id

- **Found by** the independent test of the gateways, run by a model.
- **Test:** `gateway-early-csms-call-keeps-csms-id` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.

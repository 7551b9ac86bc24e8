# A refused device reached the CSMS once at each gateway

- **Found by** the independent test of the gateways, run by a model.
- **Test:** `gateway-second-device-reaches-csms` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.

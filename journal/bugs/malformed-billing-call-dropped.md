# A billing call that could not be parsed was answered and dropped

- **Found by** the independent test of the gateways, run by a model.
- **Test:** `gateway-unpaired-surrogate-loses-stop` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.

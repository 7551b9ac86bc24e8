# A reconnect to another gateway duplicated a billing message

- **Found by** the independent test of the gateways, run by a model.
- **Test:** `gateway-reconnect-duplicates-billing` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.

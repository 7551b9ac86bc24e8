# A triggered sample was answered, and lost at a reconnect

- **Found by** the independent test of the gateways, run by a model.
- **Test:** `gateway-answered-sample-lost-in-store-outage` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.

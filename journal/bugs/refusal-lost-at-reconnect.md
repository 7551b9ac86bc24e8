# A driver whom the CSMS had refused charged on after a reconnect

- **Found by** the independent test of the gateways, run by a model.
- **Test:** `gateway-late-refusal-lost-at-reconnect` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.

# A charger that emptied its queue of samples was disconnected for its rate

- **Found by** the independent test of the gateways, run by a model.
- **Test:** `gateway-queued-samples-exceed-rate-limit` in `test/cases`.
- [One account](billing-in-connection-memory.md) has the cause, the fix, its Go test and its cost.

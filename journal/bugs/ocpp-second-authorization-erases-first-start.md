# A second driver's authorization erased the first one's tag and start

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-second-authorization-erases-first-start` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

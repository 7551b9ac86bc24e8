# An inlet's energy register replaced the outlet's

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-inlet-register-replaces-outlet` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

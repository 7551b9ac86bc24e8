# A start in one element for each phase added two thirds of the lifetime register

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-per-phase-begin-counts-lifetime` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

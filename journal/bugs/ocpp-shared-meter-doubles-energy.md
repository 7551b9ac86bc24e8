# The energy of two plugs with one meter counted twice

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-shared-meter-doubles-energy` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

# A late `Transaction.Begin` doubled a part of the depot's energy

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-late-begin-sample-doubles-energy` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

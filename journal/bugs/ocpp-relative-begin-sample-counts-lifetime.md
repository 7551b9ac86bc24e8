# A relative `Transaction.Begin` made a session count the meter's lifetime

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-relative-begin-sample-counts-lifetime` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

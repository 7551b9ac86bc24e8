# A stop with the id -1 or a local id was not recorded

- **Found by** an independent test on real processes, run by a model.
- **Test:** `public-local-transaction-id-loses-stop` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

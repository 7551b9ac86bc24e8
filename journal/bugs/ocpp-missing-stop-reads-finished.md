# A session whose stop was lost read `finished`

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-missing-stop-reads-finished` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

# A stop went to the wrong connector if two transactions had one id

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-refused-starts-share-id` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

# The repeated stop of an earlier transaction ended the running session

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-late-stop-ends-next-session` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

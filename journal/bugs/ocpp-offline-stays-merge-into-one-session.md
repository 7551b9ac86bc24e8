# Two stays at an offline charger became one session

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-offline-stays-merge-into-one-session` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

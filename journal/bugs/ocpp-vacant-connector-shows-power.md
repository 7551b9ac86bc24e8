# A connector without a vehicle showed power

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-vacant-connector-shows-power` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

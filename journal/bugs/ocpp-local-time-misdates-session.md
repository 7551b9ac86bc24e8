# Sessions of a charger in local time were dated hours early

- **Found by** an independent test on real processes, run by a model.
- **Test:** `gateway-local-time-misdates-session` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

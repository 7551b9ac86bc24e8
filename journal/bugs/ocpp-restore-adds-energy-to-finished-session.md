# After a restore, a finished session got the energy of later ones

- **Found by** an independent test on real processes, run by a model.
- **Test:** `operator-restore-adds-energy-to-finished-session` in `test/cases`.
- [One account](ocpp-register-counts-any-value.md) has the cause, the fix, its Go test and its cost.

# A restore forgot that a failed write had deleted the guard

- **Cases:** seed 21000230293 (`TestOCPPSchedules`), and `recovery-restore-forgets-lost-guard` on real processes.
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** After the backup, a failed write deleted an OCPP charger's guard. The store was restored, and the charger reconnected. Its lease was written first, and that write failed too. It drew 32 A without any profile, under a cap of 10 A (P1, O6).
- **Cause:** Only the handover records a doubt about the guard, and a former owner's report omitted the whole handover because of its drivers' tags.
- **Fix:** The report keeps that doubt as `is_guard_unconfirmed`, and the store merges it. The next connection writes the guard first.
- **Tests:** The seed, the script and `TestReportShowsThatAFailedWriteMayHaveDeletedTheGuard`. Each fails without the fix.
- **Rejected:** Writing the guard first after every restore would risk the last profile of each charger whose lease a failed write has deleted.
- **Cost and remainder:** Reports exist only in format version 4. By the code, the fault remains if no report arrives before the charger's first grant, as for all that only a report carries. A second restore can also bring back a doubt that has been resolved.

# A repeated retirement ended before the report of a loss of trust

- **Case:** seed 120002512636 (`TestEditSchedules`). It was not reproduced on real processes.
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A restore lost an OCPP device's loss of trust and its retirement. The admin repeated the retirement 0.9 s later, and the exposure was then 29 A under an `enforced` cap of 14 A (P1).
- **Cause:** With the backup's trust, the drain ended on an accepted profile before the former owner's report arrived. The store drops a report on a retired device. This is the remainder of [an earlier bug](repeated-drain-ends-on-lost-trust.md).
- **Fix:** An api node holds topology writes and retirements while it awaits those reports, as it does confirmations.
- **Tests:** `TestDrainStartsOnlyAfterAFormerOwnerHasHadTimeToReport` fails without the fix. `TestDelayedDrainFailsWithin5sWithoutAMajority` keeps the bound of P2.
- **Rejected:** To bind the reported device again needs a slot that a replacement may have taken. To end no drain in an unreported depot would block replacements until the confirmation whenever its controller was lost.
- **Cost and remainder:** If a controller has not outlived the restore, those writes wait until 5 s after the api node first saw the restore, also one that lowers a rating. The fault remains if a report arrives after those 5 s (`TestLateReportCountsAnOverdrawingDeviceWhoseRetirementWasRepeated`), or never.

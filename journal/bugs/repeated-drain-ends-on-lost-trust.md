# A repeated drain ended by a trust that a lost edit had withdrawn

- **Cases:** seed 21000390007 (`TestEditSchedules`). The independent test of the fixes, run by a model, confirmed the bug and its fix on real processes, for a retirement and a removal.
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A restore lost the retirement of an OCPP device, and a later edit to `uncontrolled`. The repeated drain ended on an accepted profile, 2 s before that edit was repeated. The old device then counted nowhere, and the exposure was 23 A under a cap of 21 A (P1).
- **Cause:** The store merged the record in a former owner's report, but not the trust in its config.
- **Fix:** A draining charger takes `uncontrolled` from the report (`mergeTrust`). That part stays pending until the confirmation, and a retirement now merges the pending reports too.
- **Tests:** The seed and `TestRepeatedRetirementDrainsWithTheReportedLossOfTrust`. Both fail without the fix.
- **Failed attempt:** The first version did not keep the report pending, so it was gone before the retirement.
- **Cost and remainder:** Such a drain ends as that of any uncontrolled charger does. Reports exist only in format version 4. The fault remains if no report arrives before the drain ends.

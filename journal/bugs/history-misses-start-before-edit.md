# The history missed the start of a fleet rule that arrived with an edit

- **Cases:** seed 3522017482 of the simulation
- **Found by:** a long run of the deterministic simulation, written and run by a model.
- **How it showed:** The first 18 ms of an excess of 14 A were recorded as `enforced`.
- **Cause:** A controller applies fleet and label rules together with a depot's next update. If that was an edit, the history never learned which of them had been saved or had started, and dated the excess from the latest confirmation.
- **Fix:** Edits and other updates share `replaceWideRules`.
- **Tests:** `TestHistoryDatesAFleetRuleFromItsStartIfItArrivesWithAnEdit`
- **Rejected:** Applying those rules to the old layout first, because the edit may have removed the offset of its time zone.

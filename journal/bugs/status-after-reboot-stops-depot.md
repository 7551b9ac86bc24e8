# One charger's Status stopped its depot and crashed the controller

- **Cases:** `grants-status-after-reboot-empties-ledger`, `stress-sequence-after-reboot-stops-depot`
- **Found by:** the independent tests of the controller and of stress, run by a model.
- **How it showed:** A charger named its last grant twice under a new boot id. The depot got no more grants, not even a safety cut, and the next status query ended the process.
- **Cause:** The report of the reboot has sequence 0, so the old sequence superseded it and left the account empty. Queries then read that state without recovery.
- **Fix:** An account remembers the last sequence that a report has replaced, and no sequence up to it supersedes anything. The reconciler's event handlers, its summaries and the controller's queries recover from a panic.
- **Tests:** `TestSequenceFromBeforeARebootReleasesNothing`; `TestArbitraryStatusesFailNoAssertion` distorts the fields of a native charger's Status in 200 schedules; it found no other trigger, and also passes without this fix.
- **Rejected or failed:** Raising the delivery machine's acknowledged sequence would leave a safety rule outside the ledger. The second test first expected the neighbour's cut within 100 ms; a step that is due within 500 ms replaces that grant, so it expects the promised 1 s.
- **Cost and remainder:** None. No such test distorts the Status that a gateway builds for an OCPP charger.

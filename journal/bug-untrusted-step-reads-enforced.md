# A scheduled cap read `enforced` by a clock that is not trusted

- **Cases:** `controller-untrusted-step-reads-enforced`, and a row of the known faults
- **Found by:** a review of the known faults, run by a model.
- **How it showed:** An `acknowledged` OCPP charger went offline at 32 A with a step to 10 A, and its clock stopped. The cap of 10 A read `enforced` from its start.
- **Cause:** For a rule with a schedule, status counted every step that had passed by the store's clock.
- **Failed attempt:** [Ignoring such steps in the ledger](bug-open-controller-faults.md) also withdrew `secured`.
- **Fix:** `enforced` counts such a charger at its limit until it has accepted a lower one, and the charger is named as a blocker. A connected one does so before the start.
- **Test:** `TestScheduledCapIsNotEnforcedByAnUntrustedClock`
- **Cost:** The cap also reads `blocked` if the clock was right, until the charger returns or is isolated. No limit changes.
- **Still open:** `secured`, totals and the cap history still count the step. Counting the limit in a total would take current from other depots for as long as the charger is offline.

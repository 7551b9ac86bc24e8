# A scheduled cap read `enforced` by a clock that is not trusted

- **Cases:** `controller-untrusted-step-reads-enforced`, and a row of the known faults
- **Found by:** a review of the known faults, run by a model.
- **How it showed:** An `acknowledged` OCPP charger went offline at 32 A with a step to 10 A, and its clock stopped. The cap of 10 A read `enforced` from its start.
- **Cause:** For a rule with a schedule, status counted every step that had passed by the store's clock.
- **Failed attempt:** [Ignoring such steps in the ledger](open-controller-faults.md) also withdrew `secured`.
- **Fix:** `enforced` counts such a charger at its limit until it has accepted a lower one, and the charger is named as a blocker. A connected one does so before the start.
- **Test:** `TestScheduledCapIsNotEnforcedByAnUntrustedClock`
- **Cost:** The cap also reads `blocked` if the clock was right, until the charger returns or is isolated. No limit changes.
- **Later:** `secured` and totals still counted the step. An owner now also names the chargers whose maximum a secured cap or budget has no room for, and the API then reports `secured: false`. That answer does not change with their limits, and neither the ledger nor the alert goes by it, which avoids both failures of the first attempt. A scheduled total reads `blocked` like a cap (`TestScheduledCapIsNotSecuredByAnUntrustedClock`, `TestScheduledTotalReliesOnNoUntrustedClock`). The cost is that `--wait` exits with 5 for every such rule.
- **Gap:** That counted the other chargers at their present steps, so an arrival withdrew `secured`, and 52 A flowed under 40 A (`fixes8-arrival-withdraws-secured`, found by the eighth independent test of the fixes). All now count at their maximums (`TestScheduledCapIsNotSecuredIfAnArrivalWouldNeedAnUntrustedStep`).
- **Still open:** The charger exceeds the cap in any case. Only holding it at that cap for up to 25 h would prevent that. The cap history still counts the step (`TestHistoryReliesOnNoStepOfAnUntrustedClock`), and so does the division of a total.

# A takeover withdrew `enforced` beside a step that the cap did not need

- **Cases:** seeds 12002006667 and 15300000990 (`TestTotalSchedules`), and about 1 in 20,000 schedules with totals
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A charger drew 10 A under an enforced cap of 10 A, with a ceiling of 14 A and a step of 10 A. The step's start passed during a restart, and the successor reported the cap as `blocked`.
- **Cause:** Since [the fix for missed jumps](caps-under-wrong-clocks.md), a cap without a schedule may not rest on an unreleased step. A successor could not tell whether the stored sum ceiling did, and so ignored it.
- **Fix:** A write also has sum ceilings that hold without such steps (`step_free_sum_ceilings`). The ledger keeps those as a second bound, for caps and for totals.
- **Tests:** `TestCapStaysEnforcedInATakeoverBesideAStepThatItDoesNotNeed` and the seeds. `TestStoredSumThatRestsOnAStepEnforcesNoCapWithoutASchedule` fails if they rest on steps too.
- **Failed attempt:** One flag that said whether the ordinary sums need no steps. A first successor then stored lower sums that did, and a second one had no bound left (15300000990).
- **Rejected:** Storing only sums without steps would withdraw a scheduled cap in a second takeover. Ceilings without slack before a start would not cover the chargers that have no step.
- **Edits:** At first an edit dropped the second set if it differed from the first, and the cap read `blocked` again. It now moves and voids both alike (`TestEditKeepsACapEnforcedBesideAnInheritedStep`).
- **Cost:** One field in format version 4.

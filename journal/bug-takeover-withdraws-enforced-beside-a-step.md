# A takeover withdrew `enforced` beside a step that the cap did not need

- **Cases:** seed 12002006667, and about 1 in 20,000 schedules with totals
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A charger drew 10 A under an enforced cap of 10 A, with a ceiling of 14 A and a step of 10 A. The step's start passed during a restart, and the successor reported the cap as `blocked`.
- **Cause:** Since [the fix for missed jumps](bug-caps-under-wrong-clocks.md), a cap without a schedule may not rest on an unreleased step. A successor could not tell whether the stored sum ceiling did, and so ignored it.
- **Fix:** A write says whether its sum ceilings hold without such steps (`are_sum_ceilings_step_free`). The ledger keeps those as a second bound, for caps and for totals.
- **Tests:** `TestCapStaysEnforcedInATakeoverBesideAStepThatItDoesNotNeed` and the seed. `TestStoredSumThatRestsOnAStepEnforcesNoCapWithoutASchedule` fails if the flag is always set.
- **Rejected:** Storing only sums without steps would withdraw a scheduled cap in a second takeover. Ceilings without slack before a start would not cover the chargers that have no step.
- **Cost and remainder:** One field in format version 4. It covers all circuits of a depot, so one sum that rests on a step makes a successor ignore the others beside passed steps too.

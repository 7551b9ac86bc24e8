# After the store's clock was set back, an exceeded cap read `enforced`

- **Found by** a sweep of the deterministic simulation (`820068608@TestSchedules`). The directed tests found the second cause.
- **How it showed:** 22 A under an `enforced` 8 A. A cap of 1 A had started 0.5 s before the clock was set back by hours. The owner gave the chargers their 16 A and 6 A again, and went on taking their sum for 0 A.
- **Cause:** A counter's bound falls when a step passes by the store's clock, and rises only with an increase. Both assumed that a passed step stays passed.
  1. After the step back the ledger took the old limits for standing, so the grants that undid the steps were no increases. They raised no bound, and waited for no sum ceiling (S7).
  2. After an error that all clocks shared, the steps had never been taken. Their correction left the bound, and the check without steps no longer applied, because none had passed. A successor inherited the same bound.
- **Fix:** A reservation remembers the latest time by which its steps have counted as taken, so undoing one is an increase. A step back raises each bound to the one without steps. A successor that finds no passed step uses the sum ceiling without steps.
- **Also considered:** keeping those steps passed for all purposes. In the second case, a scheduled cap with an earlier start would then read `secured` by a step that comes later.
- **Test:** the regressions "step back just after a start" and "missed jump that is undone", which together failed in 432 of 800 schedules. Each clause has a mutation.
- **Cost:** A charger that took a step just before a step back gets its current again one write later.

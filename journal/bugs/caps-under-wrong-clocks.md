# Three exceeded caps under a wrong clock of the store

- **Found by:** an independent review of the checks and known faults, run by a model.
- **How it showed:** Scripted races in the simulation showed 75 A on a rating of 73 A after a step back, and an `enforced` cap and total without a schedule that were exceeded after a jump during a takeover.
- **Cause:** After a step back the state's clock stands still, so a stopped meter's reading looked as new as the others. After a missed jump, steps counted as taken. The oracle excused all rules then, and the simulated store sent another clock than the real one.
- **Fix:** A reading is stale if it is saved while the state's clock is over 1 s ahead. A cap without a schedule is `enforced` only without unreleased steps, and a depot above its budget reports its reserved current. The oracle excuses only scheduled rules.
- **Tests:** `TestSequences`
- **Rejected or failed:** With the review's fix alone, 13 of 3,000 schedules still failed: a second successor trusted a stored sum ceiling that rested on the step, before its first confirmation. It now reports nothing until then.
- **Cost and remainder:** Chargers have only their worst-case shares for up to 60 s after a step back. A cap reads `blocked` beside a cut-off charger with a passed step until that is released, or until it returns if its fallback is above an inherited step. A scheduled cap can still be broken by a missed jump.
- **Later:** One of 12,000 new schedules still had 80 A on a rating of 75 A. See [the second fix](limits-outlast-discarded-reading.md).

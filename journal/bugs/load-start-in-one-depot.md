# The start of very many rules delayed the safety cuts of their depot

- **Case:** `load-start-in-one-depot`, the first half of `load-rules-of-one-depot`
- **Found by:** the independent test of load, run by a model.
- **How it showed:** A cut took 2.3 s across the start of 960,000 rules.
- **Cause:** The cut followed that update, which held the depot's lock while it indexed the rules.
- **Fix:** The rules are indexed in copies, and the cap [overtakes them](../early-updates.md#very-many-rules-in-one-depot). The cut takes 0.6 s. A takeover of such a depot is still a known fault.
- **Tests:** `TestACutPassesAnUpdateWhoseRulesAreBeingIndexed`, `TestSlowSessionSchedules`
- **Cost:** The old and the new index exist together for that time.

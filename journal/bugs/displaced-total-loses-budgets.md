# An enforced total is exceeded when a higher tier saves a rule under its id

- **Case:** `record2-displaced-total-is-exceeded`, found by the second recorded load with faults, run by a model. [The displacement of ids](rule-id-blocks-safety-write.md) had caused it.
- **Symptom:** 84 A on a total of 64 A for 0.7 s.
- **Cause:** Budgets are found by the rule's id. The displaced total started without any, and a new total lets each depot use its stored ceilings, which lag behind a cut.
- **Fix:** The budgets move to the new id, in one update for each owner. So do those of a total that a batch deletes and adds under another id.
- **Test:** `TestTotalKeepsItsBudgetsUnderAnotherID`.
- **Cost:** None.

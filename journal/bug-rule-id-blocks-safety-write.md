# An operator's rule id blocks a safety write (open)

- **Case:** `clients-operator-rule-id-blocks-safety-write`, found by the independent test of the clients, run by a model.
- **Symptom:** A safety cut is refused because an operator of another depot has a rule with its id.
- **Cause:** All tiers and depots share one namespace of ids, and a token may not replace another tier's rule.
- **Failed attempt:** The store moved the lower tier's rule to a new id, also for a write with `If-None-Match: *`. The case passed, but that header no longer gave 412.
  The dashboard relies on the refusal to choose another id, so its safety Stop renamed the operator's rule, and `TestDashboardGivesEachStopItsOwnRuleAndAnAdminsCapTheSafetyTier` failed. The change was undone.
- **Left to try:** Moving the rule only if the write has no precondition, or its token cannot see that rule.

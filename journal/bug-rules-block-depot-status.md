# An operator's rules make a depot's status answer 429

- **Case:** `clients-operator-rules-block-depot-status`, found by the independent test of the clients, run by a model.
- **Symptom:** With 280,000 active rules with long reasons, no token could read the status.
- **Cause:** The report had all active rules, and exceeded the limit of a message.
- **Fix:** It has at most 10,000, the highest tiers first, and `omitted_rule_count`.
- **Test:** `TestReportOmitsOperatorRulesBeforeSafetyRules`.
- **Cost:** Further rules are only in the paged list of rules.

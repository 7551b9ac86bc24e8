# An operator's rules make a depot's status answer 429

- **Case:** `clients-operator-rules-block-depot-status`, found by the independent test of the clients, run by a model.
- **Symptom:** With 280,000 active rules with long reasons, no token could read the status.
- **Cause:** The report had all active rules, and exceeded the limit of a message.
- **Fix:** If they take over 4 MiB, it has at most 10,000, the highest tiers first, and `omitted_rule_count`.
- **First attempt:** The limit of 10,000 applied to rules of any size. A review by a model found that cd1c64c had answered with 12,000 short ones in 0.05 s, and with 800,000 in 5.2 s.
- **Tests:** `TestReportOmitsOperatorRulesBeforeSafetyRules`, `TestReportHasAllOfManySmallRules`.
- **Cost:** Further rules are only in the paged list of rules. That includes reports from 4 MiB to the limit of a message, which cd1c64c gave whole. From 11 MiB, one such response uses up the memory of its token, whose other reads then get 429.

# `--wait` exits with 0 for a cap that is not secured in another time zone

- **Case:** `edges-wait-ignores-unsecured-time-zone`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** After exit code 0, a cut-off charger drew 16 A under a safety cap of 10 A once that started in its depot.
- **Cause:** The CLI ignored `secured` if the status was `enforced`.
- **Fix:** It also waits for each depot whose start is within 25 h. It judges each depot by its own time zone, where it used to look at the first only.
- **Test:** `TestWaitCoversTheDepotsWhereAnEnforcedRuleStartsWithinADay`.
- **Cost:** Such a wait may read the topology once.

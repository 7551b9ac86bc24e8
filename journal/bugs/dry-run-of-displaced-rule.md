# A limited token's dry run lists other depots' chargers, and says that their total is lifted

- **Case:** `clients2-displacing-dry-run-shows-other-depots`, found by the second independent test of the clients, run by a model. [The displacement of ids](rule-id-blocks-safety-write.md) had caused it.
- **Symptom:** Eight chargers of another region would rise to 32 A. The write changed none of them.
- **Cause:** The preview removed the displaced total everywhere, and added its new budgets only in the caller's depots.
- **Fix:** The preview leaves a displaced rule as it is, and adds the new rule under the unused id.
- **Test:** `TestDryRunLeavesADisplacedRuleInForce`.
- **Cost:** None.

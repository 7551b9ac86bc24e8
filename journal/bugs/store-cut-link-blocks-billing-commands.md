# One cut link between the two leaders blocked billing commands and backups

- **Case:** `store-cut-link-blocks-billing-commands`, found by the independent test of the store, run by a model.
- **Symptom:** Both groups had a majority through the third store, but both calls got 503 for as long as the cut lasted.
- **Cause:** Each leader needs its own replica of the other group, and that had lost its leader.
- **Fix:** Either leader hands over to the member that has both replicas. See [Two groups](../two-groups.md).
- **Test:** `TestEveryCallSucceedsWithOneDegradedMember`, and the case.
- **Cost:** The calls fail for 2 to 4 s.

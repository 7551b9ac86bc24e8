# One low disk blocked the whole record store

- **Case:** `store-low-disk-on-record-leader`, found by the independent test of the store, run by a model.
- **Symptom:** A record leader with 800 MiB free refused all records, although both followers had 4 GiB. 4,360 of 36,000 audit entries were lost, and `cluster status` was healthy.
- **Cause:** The record group never told its Raft core of a full disk, and the status omitted that threshold.
- **Fix:** Under 1 GiB the member counts as full in the record group, so it hands over, and the status names it. See [Two groups](../two-groups.md).
- **Test:** `TestEveryCallSucceedsWithOneDegradedMember`, and the case.
- **Cost:** One election.

# Two replacements in a row left the record store without a majority

- **Case:** `store-removal-overtakes-record-copy`, found by the independent test of the store, run by a model.
- **Symptom:** The second `cluster replace` succeeded while the first new store was catching up. Once the removed store had stopped, the record store never had a leader again.
- **Cause:** `CheckRemoval` ignored a learner of the control group. The removal then waited for its promotion, and committed without another check. The wait for the record group could time out unnoticed.
- **Fix:** Every reachable member counts, the check is repeated after that wait, and a removal succeeds only once the record group has followed. Until then the member stays in the list, which is how a client that retries decides. See [Two groups](../two-groups.md).
- **Test:** `TestNoRunningMemberIsRemovedWhileALearnerOfTheControlGroupLacksItsCopy`, `TestRemovalIsNotReportedBeforeTheRecordGroupHasFollowed`, and the case.
- **Cost:** A removal probes the voters twice, and can end with 504.

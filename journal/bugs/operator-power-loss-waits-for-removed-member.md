# After a power loss, the record store waited for a removed member

- **Case:** `operator-power-loss-waits-for-removed-member`, found by the independent test of the operator's tools, run by a model.
- **Symptom:** A store was added, a dead one removed, and the power failed before the new one had its copy. The record store then waited for the removed one until an override.
- **Cause:** The record group's removal waited until every new member had a vote.
- **Fix:** It removes a silent member at once. See [Two groups](../two-groups.md#members).
- **Test:** `TestFollowedRemovalOfAStoppedMemberWaitsForNoNewMember`, and the case.
- **Cost:** None.

# One stopped record replica blocked backups and event streams

- **Case:** `store-one-stopped-copy-blocks-backups`, found by the independent test of the store, run by a model.
- **Symptom:** With 240 MiB free on the control leader, both got 503 until an admin acted.
- **Cause:** They read the control leader's own replica, and nothing moved that leadership.
- **Fix:** A leader whose other replica stays unready hands over. See [Two groups](../two-groups.md).
- **Test:** `TestEveryCallSucceedsWithOneDegradedMember`, `TestLeaderWithoutItsOtherReplicaHandsOverOnceToAMemberWithBoth`, and the case.
- **Cost:** They fail for 2 s, and the control group has one election.

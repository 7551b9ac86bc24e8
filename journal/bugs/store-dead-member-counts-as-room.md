# A stopped store counted as one with room

- **Case:** `store-dead-member-counts-as-room`, found by the independent test of the store, run by a model.
- **Symptom:** With one store down and one disk full, operator writes went on until the full store exited, and then a safety write got 503.
- **Cause:** `LacksSpace` counted the voters that reported a full disk, and not those that reported room.
- **Fix:** Routine writes are refused if a disk is full, and the running voters with room are no majority.
- **Test:** `TestStoppedMemberHasNoRoom`, and the case.
- **Cost:** Beside one full disk, the restart of another store gets routine writes refused.

# One valid batch lost its audit entries and cap history

- **Case:** `store-large-batch-drops-history`, found by the independent test of the store, run by a model.
- **Symptom:** A batch that deleted 60,000 caps left a fifth of them without a history. With long reasons, 1,431 audit entries were lost too.
- **Cause:** A queue dropped its overflow within the entry that filled it, before any transfer could run.
- **Fix:** An entry drops nothing. The leader holds routine writes back while the record store works, and drops facts by a later entry while it is down. See [Queues of facts](../fact-queues.md).
- **Test:** `TestBatchThatExceedsItsQueuesLosesNoRecord`, `TestSlowRecordStoreHoldsWritesBackAndLosesNoFact`, `TestBacklogHoldsOnlyRoutineLanesOfItsTierAndBelow`, `TestEndedRulesWaitForABacklogOfTheRecordStore`, and the case. `store-record-outage-leaves-one-gap` checks that an outage still holds no write back.
- **Cost:** A batch after a very large one can wait, and get 429. A queue can take 1 GiB more memory. It takes effect at version 6.

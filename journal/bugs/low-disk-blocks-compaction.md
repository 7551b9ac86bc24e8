# A low disk blocked the compaction of the history

- **Found:** by a model's reading of the code, in the independent test of the store.
- **Symptom:** Under 1 GiB free, the record store refused the batches that delete expired records, although they would have freed space.
- **Cause:** Each of them moves a cursor, and `AddsData` counted any put.
- **Fix:** A batch adds data only if it may put a new key and deletes no range.
- **Test:** `TestOnlyAppendsAreRefusedOnALowDisk`.
- **Cost:** None.

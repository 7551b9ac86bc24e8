# The archive lacked the records of a stopped replica, and its lag read 0

- **Case:** `operator-archive-omits-records-of-stopped-replica`, found by the independent test of the operator's tools, run by a model.
- **Symptom:** With 200 MiB free on the control leader, a restore lacked five answered transactions, and dated the loss 10 s after them.
- **Cause:** `ReadLog` returned an empty range for a replica that was stopped or behind, and the archiver took that for a complete batch.
- **Fix:** A batch has `lacks_records` unless the replica has reached the record leader's position. The lag and a restore's time then stand still, and the leader hands over. See [Two groups](../two-groups.md).
- **Test:** `TestNoCallPassesOverARecordStoreWithoutAMajority`, `TestLagCountsFromTheLastBatchThatHadAllRecords`, and the case. Its script required the leader to stay, and now accepts the handover.
- **Cost:** One quorum round of the record group for each read of the log, which waits for at most 0.5 s.

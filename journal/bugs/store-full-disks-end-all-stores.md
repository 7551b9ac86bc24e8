# With full disks, safety writes made the stores exit

- **Case:** `store-full-disks-end-all-stores`, found by the independent test of the store, run by a model.
- **Symptom:** After about 100,000 safety changes no snapshot fitted, and a majority exited once its log was full.
- **Cause:** A full disk stops the record store, so facts stayed in the control state, and outgrew the reserve.
- **Fix:** The reserve has room for a sixteenth of each queue, and the leader drops what exceeds that. See [Queues of facts](../fact-queues.md).
- **Test:** `TestQueueGrowsOnlyWithinTheReserveWhileDisksAreFull`, `TestQueuesEndWithTheOperatorsAndFitTheReserve`, and the case.
- **Cost:** 64 MiB more of each disk. While disks are full, a tier keeps 4 MiB of new audit entries, about 20,000, where it kept up to 64 MiB and then exited.

# A takeover's reports kept audit entries from the record store

- **Found:** by a model's run with 600,000 chargers on 16 machines.
- **Symptom:** After a restart of all controllers the operators' queue was full for 30 s, and about 300,000 entries were probably dropped.
- **Cause:** The first reports of all depots filled the record log with seconds of work, and the transfer got one small batch in each round.
- **Fix:** The leader bounds the reports in its log, and a backlog gets larger batches. [Queues of facts](../fact-queues.md#what-took-the-transfers-turn-after-a-takeover) has the figures.
- **Test:** `TestBatchOvertakesTheReportsOfATakeover`, `TestBacklogGetsLargerBatchesThatStayValid`, and `BenchmarkTransferDuringTakeover`.
- **Cost:** A controller's reports are limited to 128 KiB for each commit, about 1.8 MB/s between zones that are 70 ms apart.

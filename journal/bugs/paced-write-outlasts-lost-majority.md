# A paced write failed after up to 12.5 s without a majority

- **Case:** A contradiction between the README and the promises, found by the review of the documents, run by a model.
- **Symptom:** P2 says that a write fails within 5 s without a majority. A large write first waited up to 8 s for its token's budget, and the promise had been narrowed to exclude that.
- **Cause:** The pacer's timeout and the store's were independent.
- **Fix:** From 4.6 s after its arrival, a routine write ends as soon as the node reaches no leader: with 503, or 504 if it was sent. The exclusion is gone from P2.
- **Test:** `TestPacedWriteFailsWithin5sWithoutAMajority`, which took 8.01 s before.
- **Cost:** One timer for each routine write. A paced write no longer outlasts an election of over 2 s.

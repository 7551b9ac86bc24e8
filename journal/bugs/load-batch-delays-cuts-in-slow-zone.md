# The log of a follower that was behind filled its link's queue

- **Case:** `load-batch-delays-cuts-in-slow-zone`
- **Found by:** the independent test of load, run by a model.
- **How it showed:** Behind 4 Mbit/s and a queue of 1.5 s, large batches for another depot delayed the safety cuts of the third zone by up to 2.8 s.
- **Cause:** An entry was paced only if it had been committed before Raft made its message, which no fragment of a burst is. And a small message skipped the window.
- **Fix:** An entry is also paced if it was committed while its message waited, and each flush keeps to the window. The batch itself now has [a window for that follower](../failover-backlog.md#a-burst).
- **Tests:** `TestEntriesThatAreCommittedInTheQueueArePaced`, `TestAFlushThatMustNotBlockKeepsToTheWindow`
- **Cost:** A paced stream with a distant peer reads the socket's state more often.

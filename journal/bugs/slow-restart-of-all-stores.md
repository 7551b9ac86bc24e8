# Cuts wait for seconds after all stores lose power

Found by the fault runs on [separate machines](../separate-machines.md#with-the-second-path). It was [fixed later](../store-start.md).

**How it showed.** With 60,000 chargers at `peak` and 2 cores for each store, changes waited 7 to 12 s. P4 allows 5 s after a fault.

**Cause.** A store replays up to 32 MiB of log, or twice its snapshot, before it serves. Then the writers send their backlog.

**Attempt.** We tried to reproduce it on one machine: 60,000 chargers, 9,000 changes a second, and all stores killed just before a snapshot and restarted on 2 cores each.
The first safety cut followed 2.5, 2.7 and 3.2 s after the start, which is within the bound. That run had no reboot, a warm page cache and batches of 10.
The only fix that we know for the log's part is more frequent snapshots, which cost latency at peak. We did not make that trade without a run that shows the gain.

**Test.** `load-power-loss-of-all-stores` was expected to fail. With 960,000 daily rules, and three stores on four cores of a busy machine, the first cut took 7.8, 10.4 and 13.1 s.
Without rules it took 0.3 s.

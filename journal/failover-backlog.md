# A failover that waits for no backlog

## The problem

A commit waits for the fastest majority, so nothing bounded the lag of the other follower. With the third zone 70 ms away and 1% loss, it fell behind for as long as the peak lasted, while status said healthy.
The next leader needs that follower's log, so the leader's death stopped all writes for 31 s and expired 3,000 leases. Behind 4 Mbit/s, nothing was saved within 100 s, in 34 terms.

All runs are single ones, with 1,800 or 3,000 chargers at 5,000 changes/s, on four cores of a shared machine, and with every process and the packet relay on them.

## Whose lag matters

A successor needs the logs of a majority without the leader, but only its own state. So one slow state machine of three limits nothing: the [election](slow-stores.md) prefers the other follower.
Its unapplied entries stay in its memory, so it has a bound of 1 GiB. A follower that refused appends instead would be useless in just the failover that needs its log.

A lag is the age of the oldest entry that the fastest state machine has applied and this member lacks. Every member keeps that history, so a new leader has it at once, and an entry that takes all members long causes no lag.
The round trip and two write latencies are subtracted, since a lower rate would not shorten them.

## Admission

| Option | Verdict |
|---|---|
| Close the routine lanes while the lag exceeds its bound | Not built. One slow follower stops all operators. And the lanes' queues, 2 MB each, enter the log at once when they reopen, with an age of 0 |
| The throttle for lagging controllers, at 64 kB/s with a doubling recovery | Not built. The follower here takes 70% of the load, and the throttle would swing between 12% and all of it |
| The socket's room, for all voters | Not built. It sees neither a slow CPU nor a backlog that Raft has not queued yet |
| **Credit from the follower's progress** | Chosen. Each byte that it takes earns 0.8 bytes while it is over the bound, and 1.25 below. A follower that catches up faster than the log grows thus limits nothing, and no rate has to be estimated |

The limit starts only at a follower's progress, and ends 1.5 s after the last. A frozen follower, a hung disk or a one-way cut would otherwise cost the operators their writes for no gain.
Each routine lane keeps 32 kB/s without credit.

In the record log, only the stores' batches of audit entries and cap records wait. They have a queue that [holds routine writes back](fact-queues.md). The controllers' reports have none, and a late failover is better than a lost record.
A control follower also sent those batches when its own record replica was stale. They failed their conditions, but only after they had lengthened the log that it lacked.

| Third zone | Before: safety write after the leader's death; expired leases | After | Changes/s saved meanwhile |
|---|---|---|---|
| 70 ms, 1% loss | 31.2 s; 3,000 | 0.62 s; 0 | 5,000 before, and 4,100 after |
| 4 Mbit/s, 30 ms of queue | Over 100 s; 1,863 | 0.63 s; 0 | About 3,400 after, with the link 98% busy |

The lag stayed between 0.2 and 0.5 s behind the rate limit, and between 0.2 and 0.9 s with random loss.

### A burst

One batch of 100,000 rules is in the log before any lag has lasted 500 ms. Behind 4 Mbit/s, the leader's death then stopped safety writes for 8 s, or for 31 s if the link had been fast at first and so is not compressed.

| Option | Verdict |
|---|---|
| Start the limit at once | Not built. The fast majority has most of the batch within the first 250 ms |
| The socket's room, for the failover's majority | Not built. It is unlimited for a link that was near when it connected |
| **The follower may lack what it has taken in the last 250 ms, and a margin** | Chosen, for the routine bulk lanes. The first safety write took 0.39 s on both links. With a margin of 128 KiB instead of 64, the uncompressed one had 1.04 s |

On loopback, batches of 500 to 100,000 rules took as long as before, in one run each on a busy machine. A batch for which the slow follower needs over 4.5 s gets 504, as behind a slow majority.

### What 600,000 chargers showed

The first version also bounded the apply lag of every follower of the majority, at 10 s in the control group and 20 s in the record group, and held a record batch for up to 5 s. It had two runs on 16 machines, of which two stores lost up to 60% and 25% to steal.

| Observation | Change |
|---|---|
| One or both record followers were 20 to 70 s behind in applying. **Wrong guess:** we took the stores' batches for most of that work. With them nearly stopped, the lag went on growing, so the controllers' reports alone were too much. The facts piled up in the control state instead, whose snapshot grew from 87 to 275 MB in 30 s. After 90 s their queue was full, and operators waited for 8 s | The record group bounds only the lag of the logs, and a batch waits for at most 1 s |
| The queue then shrank faster than batches could leave, so facts were probably dropped. The control leader's own record replica was 28 s behind | A record replica that is 10 s behind counts as missing, so [the control leader hands over](two-groups.md) |
| A control follower with 50% steal was up to 7 s behind in applying, while the other was current. It would soon have limited the operators for no gain in a failover | Its bound is one of memory |
| The faster control follower was briefly 0.3 to 0.4 s behind. The limit was active in 2 of 31 samples, and refused no write | Its bound is 500 ms |

Since then the controllers' reports wait for the followers' databases, from a lag of 5 s and for up to 1 s for each 64 KiB. We had left them out because a late failover is better than a lost record. But a controller merges
its readings while a report is under way, and queues 32,768 events for each depot, so a slower answer loses nothing for a long time. The facts still wait only for the log.

These changes have not run at that size.

## The catch-up

The code had three ways to waste the link. We did not measure the share of each.

- Raft repeats a probe of 1 MB after each answer to a heartbeat. A repetition now has no entries.
- Each term queued up to 16 MB behind those of the ended terms, which the follower then refused. They are now dropped from the queue.
- Each term started another snapshot transfer, on a connection of its own, and one that arrived after its term was ignored. A snapshot has only committed entries, so the follower now installs it as the current leader's. While it arrives, the follower says so, and no leader starts another.

A store that was down for 30 s returns behind 4 Mbit/s, and the leader dies 3 s later. That is two faults, and the backlog is unavoidable:

| With | First safety write | New terms | Expired leases |
|---|---|---|---|
| None of these changes | 22.7 s | 1 | 124 |
| The three above, but with probes cut to 32 kB | 25.4 s | 5 | 377 |
| A longer quorum check | 25.1 s | 1 | 231 |
| The record group yields | 17.0 and 15.0 s | 1 | 0 |

So the first changes gain nothing here. Whether lost heartbeats depose the leader varies from run to run, and now costs little. Half of the link carried the record log.

- **The quorum check.** A leader waits 2 s for a follower that was behind at its last answer, if there is no majority without it. Any other leader would need the same catch-up. Counting a transfer's progress as contact would keep a leader that hears nothing.
- **Yielding.** A member whose control log is over 1 s behind reads the record log and the record database at 32 kB/s. The receiver decides, so that works with a leader of v0.5.0, and when the groups have different leaders.

**Pacing.** Behind a queue of 1.5 s instead of 30 ms, a catch-up loses nothing, but fills the queue that the grants to that zone share. Snapshots, and entries that were committed without their receiver, now wait for the
[window of a site's uplink](early-updates.md), which keeps about 80 ms in the queue. Other entries bypassed it, since a commit may wait for them, and [now get a wider one](bugs/load-history-delays-cuts-from-other-zone.md). During the catch-up of 20 s of the peak, the slowest of 29 safety cuts
in that zone's depots took 0.82 s without it and 0.28 s with it.

The copy of the record database uses gRPC, whose window of 1 MiB is 2 s of 4 Mbit/s. A smaller window would slow every copy between zones, and a stream of another kind could not serve v0.5.0.
So the socket under that call has the same window as a snapshot's. Only a unit test has measured it.

## What remains

- The facts and the sites' reports do not wait for a record follower's database. One that cannot apply even those falls behind. Status and the alert show it.
- A follower that cannot take even the minimum rate and the controllers' writes still falls behind. Status and the alert show it.
- A follower that needs a snapshot limits nothing, since no rate would shorten that transfer.
- A leader of v0.5.0 bounds no lag.

# An archive, and a restore that fails closed

A restore used to merge what the surviving nodes remembered: each owner mirrored its depots' records, and each api node the revocations. That took about
1,000 lines and 31 bug fixes, and three faults remained, because nothing can be merged from a node that has ended too: a lost high reading overdrew a
rating, a lost scheduled cap did not hold, and a revoked token worked again.

Two changes replace it. An archive makes the loss small, and one rule covers any loss: what is not proven complete is held back until there is evidence.

## The archive

| Option | Result |
|---|---|
| A Raft learner as the archiver | Not built. It needs a store's key on the backup host, and the leader keeps entries for a slow learner. |
| A stream from the leader | Not built. It must be resumed at each failover, and authorized again at each revocation. |
| Polling a stateless endpoint every 100 ms | Chosen. The client's retries and hedging cover failovers, and each request checks the token. |

With 12,000 chargers and 5,000 changes a second, on 8 cores of a busy machine, the lag had a median of 60 ms and a maximum of 129 ms in 277 samples. The log grew by 2 MB a second.
Safety cuts had a p99 of 11.6 ms, and 12.9 ms in a run without the archiver.

The leader serves from the entries that it keeps for its followers, 8 MiB or more. The first plan was to take a base, and then follow the log from its index.
That cannot catch up if a download outlasts those 8 MiB, so the log is followed during the download.

A cluster id does not identify a history: the directories that `init` writes can start a second cluster with the same id, terms and indexes. After a disaster that is
a likely mistake, and retention would then delete the only good archive. So the state records the time of its first change, and the revisions that each restore skipped.

## What proves a log complete

A majority of logs has every acknowledged write only if none of them is an old disk. The store itself waits for all voters after a power loss, so the proof does too.
Even then nothing rises before a confirmation, which costs little and covers a restore from copies of all disks.

## The rule

| Question | Choice | Alternative, and why not |
|---|---|---|
| A silent charger | Hold its depot. | Count it at its maximum for ever: that cuts its neighbours, while the present limits are known to be safe. |
| A lost scheduled cap | Renew no lease until the confirmation. | Repeat the listed steps, as before: a lease that ends before the start has no step, and old firmware lists none. |
| Tokens | Disabled until named. | Enable them at the confirmation: the usual command would then revive a revoked one. |
| Node keys | Accepted until the confirmation, which revokes the unused ones. | Refuse them from the start: the stores could not meet, and the admin could not reach them. |
| OCPP firmware | An attestation. | Forget the version: every such charger would need a reboot. |

An earlier entry rejected the end of renewals, because it puts the fleet at its fallbacks. But a restore by hand takes longer than a lease, so the fleet is there already.
The cost falls on a rollback of a running cluster: the simulation showed a cut of 1 A that stops a vehicle without a fallback, up to 30 s before its lease would have.

Holding only the depots with silent chargers was not enough. A lost move may have been completed, so the destination waits for that charger too.

The end of all renewals, and a charger that was added and removed after the backup, were worse than with the merging. [Witnesses](restore-witnesses.md) have since ended both where a controller survives.

A depot that had all its evidence, but was still held for another under the same total, once kept that evidence when a charger was added. It was then released without an answer of that charger (seed 430008064 of `TestSiteTakeoverSchedules`). An addition now discards the evidence.

# The store at ten times the load

## The problem

With 60,000 chargers in `peak`, the three stores used 1.6 cores and 15 KiB for each charger, against a roofline of 0.15 cores. With 600,000 chargers and 50,000 changes/s
[on separate machines](time-accounting.md), the leader's applier was 84% busy, at 17 µs for each change, and the load was not sustained.

Unless a line says otherwise, each figure is one verified run on 8 or 16 cores of a 32-core Xeon whose other cores were overloaded. Differences under a tenth are noise. "Before" is e053406b.

| | Before | After | Target |
|---|---|---|---|
| The stores' cores in `peak`: with spare cores; with `--server-cpus 4` | 1.59; not run | 1.37; 1.08 | 1 in the second |
| The stores' memory for each charger, 14 s into `peak` | 15.8 KiB | 11.2 KiB | 10 KiB |
| `BenchmarkTenTimesTheFleet`: applying a change with its ceiling writes; heap | 9.9 µs; 506 MiB, both after the first two changes | 8.1 µs, less 17% by the last three changes; 388 MiB | **4 µs: missed** |
| The leader's applier with 600,000 chargers on EPYC machines | 84% busy, not sustained | At cfd98405, without the last three changes: 98% busy and not sustained, with 1.6 cores of steal; 70% at 25,000/s, without steal | **40% at 50,000/s: missed** |
| `abuse`: p99 of convergence; of safety cuts | 212; 209 ms, after the first four changes | 49; 29 ms. That run and the last of `--rate 50000` came when the machine was quieter, which explains part of their gain. | 50; **25 ms: missed** |
| `topology apply` of 600,000 chargers | 40 s | 12.4 s | |

Memory over 30 minutes and a power loss with 600,000 chargers were not measured. With 60,000 chargers and 35,000 changes/s, the slowest write across `restart` took 1.6 s.

## Each change

| Change | Its gain |
|---|---|
| **Group commits are spaced** by the [scarcity of the CPU](../internal/common/batching): from 1.6 ms up to 8 ms, or from none up to 4 ms with a safety write, in both Raft groups. The proposer starts a due commit itself, so an idle leader runs no timer. A follower applies its entries in one batch before each status. | On 8 saturated cores, fsyncs fell from 670 to 260 a second, and the stores from 1.59 to 1.20 cores. The p99 rose from 36 to 43 ms, and that of cuts from 24 to 34. That run also had the next two changes. |
| **A charger's steps are outside its record.** | A record has 96 bytes instead of 256, and each snapshot makes the state copy all that are written. |
| **The lookups of a group are prefetched,** level by level, so that their cache misses overlap. An idempotency key has 60 bytes instead of 72. | 10.2 to 9.0 µs in paired runs |
| **Facts are stored in compressed runs** of 32 KiB. The member that builds a batch compresses it once. | The record store gets a hundredth of the keys and a fifth of the bytes. At 50,000 changes/s a member spends 0.05 cores on applying and 0.06 on compaction. On the EPYC machines, with ten times the chargers, it had spent 0.36 and 0.24. |
| **Rule writes allocate and search less:** an arena for encoded rules, cursors for sorted batches, a batch's audit entries in parallel, and another goroutine for sending a large group's effects. | A large batch takes 1.3 instead of 2.2 µs of CPU for each rule. The p99s of `abuse` fell to 138 and 99 ms. |
| **Stored rules are not decoded for a client without `Ampgrant-Schema`,** unless they have a field that it may not know. | That step took 66 to 128 ms of each batch in `abuse`, more than all others together. The p99s fell to 105 and 85 ms. |
| **`topology apply` compares depot by depot,** in parallel, and checks three parts at once. The api node decodes those checks in parallel too. | 40 to 12.4 s. The command still uses 10 s of CPU. |
| **A snapshot's depots and targets load in parallel.** | The snapshot of 600,000 chargers, with 108 MiB, loads in 0.87 s. Encoding takes 0.13 s and the checksum 0.5 s, both beside the applier. |
| **The audit trail and the cap log are written beside the applier.** A write queues a job, and another goroutine runs a group's jobs while the next group is applied. Any other use of the two waits for the jobs, so the applier never joins at the end of a group, where steal would stall it. Dropped idempotency keys are prefetched too. | 10.7 to 8.9 µs in two paired runs on overloaded cores. That benchmark has no cap reports, which were another 6% on the EPYC machines. |
| **The window of routine writes shrinks** from 512 to 64 KiB while a commit takes over 16 ms to apply. | A safety write had waited 110 ms behind a saturated applier. The gain is not measured. |
| **The applier's own utilization spaces commits** too. | On the EPYC machines a change took 23 µs at 540 log writes/s and 20 µs at 205. Its own gain is not measured. |

## Wrong guesses

- **That the applier waits for memory.** It has about fifteen dependent cache misses for each write, so prefetching was expected to halve its time. It gave a tenth. With 60,000 chargers a change still takes 8 µs in a real store.
- **That the benchmark of a batch showed its cost.** It declared no schema, and so skipped the slowest step. Only a timeline of the leader's samples in `abuse` showed that step. `BenchmarkLargestDepot` now has the workload's requests.
- **That an unreleased layout needs no migration.** The first version of the runs ignored the facts that earlier builds had stored, without an error. Both kinds of keys are now read.
- **That fewer entries would save much.** With 13,800 entries/s on the EPYC machines, the work for each entry was 4% of the applier's time. So the entries of a commit are not joined.
- **That huge pages would explain the slower machines.** They save 8% of the applier's time with 600,000 chargers, in two paired runs. A host whose setting is `always` gets that.

## What stands in the way

[A second pass](store-costs.md) has since taken a quarter off the applier.

**The applier's profile is flat,** and a real leader on an EPYC machine is 2.5 times slower than the benchmark on a Xeon. These are the µs for each change before the last three changes:

| Step | Benchmark | Leader | Belongs to |
|---|---|---|---|
| Prefetching | 1.3 | 2.7 | Each table |
| Resolving and checking the rule | 1.1 | 2.5 | The rule's id, and its depot |
| Changing the rule set | 1.1 | 2.3 | The rule's id, and its depot |
| The idempotency key and the token | 1.0 | 2.5 | The key |
| The owners' ceiling writes | 0.8 | 1.4 | The depot |
| The owner's update | 0.6 | 1.2 | The depot |
| The cap log and the audit entry, which have moved | 1.6 | 3.6 | |
| Hashing, queueing and sending the effects | | 2.2 | The stream |
| All, with the rest | 8.1 | 20 | |

So about 16 µs remain on such a leader, which is 80% at 50,000 changes/s. A follower has no streams, but decodes each change, in 2.4 µs on the Xeon.

**Only a partition reaches 40%.** It is not built. Depots alone are not enough, since only 2.6 µs belong to them: rule ids and keys are global, and a write may move a rule to another depot.

1. Split the rule set by the hash of the id, the keys by their hash, and the targets and records by depot, into four shards each.
2. A group's workers prefetch, look up and encode in their own shards, and change nothing.
3. One goroutine goes through the writes in order. It checks the tokens, preconditions and quotas, and assigns revisions. It repeats the lookup of an id or key that an earlier write of the group has changed.
4. The workers change their shards and build the owners' updates. Another goroutine hashes and queues those in order.
5. Any other entry ends the group, as does a write that changes a total, a wide rule or a drain.

We estimate 3 µs for the serial step and 13 µs over four workers, so 6 µs and 31%. Two barriers in each group make it as slow as its slowest core, which matters with a fifth of the time stolen. Listing
rules in id order would merge the shards. The eviction of keys depends on their order, so it needs a new format version. Letting followers skip the owners' updates is no option, because their hash finds a diverged leader.

**Each member writes 77 MB/s** at that load. The log has about 500 bytes for each change, with the ceilings, which is 25 MB/s. An [early snapshot](store-start.md#early-snapshots) of 108 MiB every 4 s is 28 MB/s, and the rest must be
the record store's log and compactions. Without early snapshots a start would replay up to 9 s of the log, which alone takes about 5 s.

**On shared cores the applier gets only its share.** In `peak --rate 50000 --server-cpus 9`, before the last three changes, the servers used 8.5 cores, of which the stores had 2.95. The leader's applier needed 0.40 cores, yet was
92% busy by the clock, since it waited for a core like any thread. Convergence took 1.9 s, which violates P4. With those changes, and the later work on the other roles, the servers used 7.0 cores, the stores 2.2, and the applier was 28% busy. The p99s were 110 ms, and 49 ms for cuts, against a target of 50 ms. A quarter of a follower's time is allocation and collection, at 4 KB for each change, and no site has over 15% of that.

**A large entry is still one step,** of 55 to 120 ms in `abuse` on the overloaded machine, where queries compete for the store's four threads. At best, a batch of 100,000 rules has 14 ms of resolution and 24 ms of audit entries on four goroutines, and 10 ms alone. An edit of a depot with 10,000 chargers has some 25 passes over them,
of 1 to 7 ms each, and then copies the depot's rules for its owner.

| Option | Verdict |
|---|---|
| Apply it to a copy, and patch in its version and audit numbers | Not built. Each write that commits meanwhile and touches the same rules or quotas needs a second attempt, on every member alike. |
| Finish it in the background while other depots go on | Not built. Every read of the rule set would need a barrier. |
| Send no rules with an edit that keeps them | Not built. It saves about 15 ms, and the owner would have to keep its rules across a new layout. |

**Idempotency keys last 12 s at 50,000 keyed writes/s.** A later copy is refused with 409, which is safe. Two minutes would take 360 MB on each member.

**A start reads the log three times:** to check the types of its records, to load it, and to open it for writing. The first must precede the second, since the library panics on a record of the wrong type.

## The parts of the state

Package `state` had 12,400 lines, in which each method could reach each field. A program moved every declaration that needs only one part's data into `fleet`, `access`, `rulebook` or `totals`, and changed no behavior.
Each imports only those before it, and `fleet` and `totals` call back through an interface `Host`. `state` keeps 5,900 lines: the order of an entry's steps, revisions, the owners' updates, snapshots, restores, sites and reads.
That is not yet thin, and `fleet` exports 170 names, since the others still reach into its depots and records.

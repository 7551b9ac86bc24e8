# Waits that spare CPU does not need

## Problem

With 600,000 chargers and 50,000 changes/s on 16 machines, a change took 25 ms against a limit of 8.4, and no machine was saturated. The verifier gave 16 ms to `decide` and 8 to `release`.

## Where the time went

This is from the metrics and profiles of one run at 518ea461, for the machines with little steal. A wait is half of the measured interval unless it has a histogram.
`ampgrant_stage_duration_seconds` did not exist yet.

| Stage | Limit, ms | Mean, ms | Source, and cause |
|---|---|---|---|
| The api's loop and lane | 0 | About 2 | Each routine lane sent a batch every 3 ms. It held writes by the number of unanswered batches, which distance raises as load does |
| To the leader | 1 | 1 | |
| Until the commit is applied | 3.4 | 6.0 | `store_proposal_duration_seconds`. Commits were 2.4 ms apart, because an applier that is 48% busy counted as 60% scarce. A log write took 1.3 ms on the leader, and 0.8 on a follower |
| Applying, and the hop to the owner | 1 | About 2.5 | 120 changes in a commit, at 9.5 µs each |
| The owner's round | 0 | About 3.5 | A limit of 10,000 messages a second kept rounds 4 ms apart, and a round then had 3 ms of work |
| **`decide`** | 5.4 | 15 | |
| To the charger and back | 2 | About 4 | Edge machines are 55 to 80% busy, so gateways and simulators slept 1 to 2 ms between reads |
| The owner's round again | 0 | About 3.5 | |
| **`release`** | 2 | 7.5 | |

**The limit of 8.4 ms omits a commit.** An increase of over 4 A, or above a cap that is now lifted, first needs [a higher ceiling in the store](ceilings.md). That write overlaps the cuts' round trip, but takes longer,
so the limit of such a change is 11.8 ms. The controllers made 12,000 of these writes a second, of which at most 4,000 were periodic, for 16,000 changes that moved a target. Each waited for a request that left every 3.9 ms.

In that run changes did not wait for the applier: it was 48% busy, and 98.9% of the proposals were applied within 16 ms.

## Method

Five cores of a shared Xeon cannot run that fleet, and their disk stalls for other users. So a temporary build switched between variants every half second within one run, in all processes at once.
The verifier gave each variant's latencies, and each process its CPU time. Medians repeat within about 0.3 ms and CPU within 0.07 cores. A p99 does not repeat, so the tables have the p90.

## Each change

**Rounds.** One controller, six gateways, one store, `--scale 0.2 --rate 6000`, with ceiling writes 4 ms apart:

| Rounds | Median; p90, ms | Cores of the controller; gateways |
|---|---|---|
| 4 ms apart, as at full size | 8.7; 13.0 | 0.50; 0.61 |
| 2 ms | 6.6; 10.8 | 0.55; 0.65 |
| 1 ms | 5.7; 10.0 | 0.53; 0.68 |
| **At once** | 4.4; 9.0 | 0.58; 0.67 |
| At once, and ceiling writes **1 ms apart** | 3.9; 7.0 | 0.56; 0.67 |
| At once, and ceiling writes at once | 3.7; 6.1 | 0.55; 0.69 |

The limit is now 25,000 messages a second, about half a core of sending, and ceiling writes are spaced by an eighth of the round trip instead of half.
Pacing each gateway by a scarcity that it reports was not built. A gateway got 150 messages a second from each controller and would get an estimated 250 without rounds, which is 2% of its machine.

**The intervals of all stages.** `--scale 0.7 --zone-round-trip 2ms`, with the five cores about 70% busy:

| Fraction of the longest intervals | Median; p90, ms | Servers' cores | Of those, stores |
|---|---|---|---|
| 0 | 15.8; 36.7 | 2.55 | 1.04 |
| A quarter | 16.5; 26.6 | 2.52 | 1.03 |
| Half | 18.4; 26.5 | 2.37 | 0.91 |
| All | 22.7; 31.2 | 2.25 | 0.86 |
| The measured scarcity, as before | 20.1; 29.4 | 2.31 | 0.86 |
| Its square | 17.8; 26.6 | 2.46 | 0.98 |

With the cores half busy, half of the intervals added 3.3 ms and saved nothing: 1.82 cores against 1.78. A short sleep costs the wake-up that it saves, and the runtime rounds it up to 1 ms.
So the intervals now start at a scarcity of 0.5, or 67% of the CPU. The square with a cutoff was built first, and oscillated in `TestScarcitySettlesWithoutOscillation`.

**Commits and the api's lanes.** `--scale 0.15 --rate 4000 --zone-round-trip 2ms`, with 1 ms added to the mean log write:

| | Median, ms | Stores' cores | Kept |
|---|---|---|---|
| Commits 2.4 ms apart, as at full size | 14.6 | 0.86 | |
| As soon as the disk is free | 13.9 | 0.95 | Yes, while safety writes are in each commit. The applier's utilization has the CPU's band |
| Also: a lane holds a batch for at most 0.25 ms for each unanswered one | 13.6 | 0.99 | Yes |
| or: a lane never holds one | 13.0 | 0.99 | No. At full size that is up to 50,000 entries a second instead of 9,000 |
| The hold, and appending while the leader's own write runs | 13.9 | 0.98 | No gain |
| The hold, and a gateway that never sleeps between reads | 13.5 | 1.00 | No. It gained 0.1 to 0.4 ms in three runs, and [cost 0.2 cores](wakeups.md#each-change-by-itself) at 60,000 chargers |

Without a network, routine commits 1 ms apart instead of 1.6 gained 0.5 ms for 0.17 cores, and urgent ceiling writes 0.4 ms for 0.18. Neither was kept, since `peak` has a bound on its CPU.

## Results

`peak` for 10 s on a 32-core EPYC virtual machine, alternating, before and after these changes and [the heap's headroom](collector-headroom.md). All verified. The host was contended in the first two pairs.

| Seed | Convergence p50; p99, ms | Safety cut p99, ms | Server cores | RSS, MiB |
|---|---|---|---|---|
| 7100 | 7.7; 17.1, then 7.4; 16.1 | 13.4, then 9.7 | 6.54, then 6.52 | 2,193, then 2,987 |
| 7101 | 6.8; 14.8, then 6.7; 13.1 | 9.4, then 8.6 | 6.59, then 6.73 | 2,175, then 2,878 |
| 7102 | 6.5; 13.0, then 6.2; 12.5 | 8.4, then 7.2 | 6.58, then 6.32 | 2,171, then 2,892 |

`--scale 3 --zone-round-trip 2ms` was to stand in for the separate machines there, and finished within its 80 s with neither build.

One pair of each other shape on the five cores, seed 61:

| Workload | Convergence p50; p99, ms | Safety cut p99, ms | Server cores |
|---|---|---|---|
| `flip --scale 0.3` | 179; 353, then 166; 324 | 61, then 42 | 0.99, then 0.97 |
| `storm --scale 0.3` | Recovery in 842, then 748 | 271, then 165 | 2.48, then 2.45 |
| `abuse --scale 0.2` | 13.3; 60, then 5.8; 62 | 40, then 34 | 3.22, then 2.98 |
| `peak --scale 0.75 --server-cpus 3` | 13.4; 75, then 12.0; 45 | 65, then 25 | 2.31, then 2.39 |

Later, 518ea461 was compared with the build that has all changes of this entry, and those of other entries too. Each cell is before, then after. All runs verified.

| Workload, seed | Convergence p50; p99, ms | Safety cut p99, ms | Server cores |
|---|---|---|---|
| `--server-cpus 4` for 12 s on a quiet EPYC machine, 7300 | 18.8; 103, then **21.3; 121** | 52, then 56 | 3.44, then 3.60 |
| 7301 | 16.8; 39, then **17.1; 45** | 22, then 20 | 3.40, then 3.43 |
| 7302 | 16.1; 39, then **17.3; 43** | 20, then 19 | 3.32, then 3.42 |
| `--scale 0.75 --server-cpus 3` on the Xeon, 71 | 11.3; 26, then 9.9; 26 | 18, then 13 | 2.25, then 2.34 |
| 72, with quieter neighbours in the second run | 11.4; 36, then 5.5; 19 | 17, then 12 | 2.27, then 2.13 |
| `--scale 0.3 --rate 12000 --server-cpus 3` on the Xeon, 71 | 18.7; 50, then 15.8; 43 | 27, then 22 | 2.62, then 2.55 |
| 72 | 19.3; 68, then 17.8; 51 | 43, then 32 | 2.68, then 2.67 |

**On four EPYC cores the new build is slightly slower in each pair,** with 4 to 13% more CPU in the stores and controllers. The cause is not traced. Their heaps [were still growing](collector-headroom.md#growth-costs-too)
in runs this short, to 3.7 GiB instead of 2.4, and the lanes and controllers now make more entries. `--rate 50000 --server-cpus 9` was to follow in the same 88 s, and ended in time with neither build.

## At full size, afterwards

One run of 60 s on 16 other machines had these changes, up to "Index the journal". **It was slower: 65 ms typically, with a p99 of 598.** The run at 518ea461 had 48 ms and 5.5 s. Neither says much about the code.
A follower lost 50% of its time to steal, two controllers 29 and 48%, and three edge machines over 20%. The slow follower also held back the record store's log, a fault of that build, so the history piled up in the control state and tripled its snapshots.

The stages are those of the leader, of the two controllers with at most 10% steal, and of one api node, over 30 s:

| Stage | Before, mean ms | After | Under 4 ms |
|---|---|---|---|
| `write_queue` | About 1.5 | 1.2 | 95% |
| Until the commit is applied | 6.0 | **23** | None |
| `apply` | About 1.5 | 2.4 | 85% |
| `session_update` | Not measured | 0.8 | 98% |
| `step` and `outbox`, the former round | About 3.5 | **0.7 to 0.8** | 99.6% of the steps |

So the controllers' waits are gone, for 11,700 messages a second from each. In this run changes did wait for the store. The only prompt follower needed 3.1 ms for a log write, and the applier was 75% busy.
Profiles and traces of the two runs showed further costs, which are removed. Their gains at full size are not measured.

| Cost | Change |
|---|---|
| Write streams waited for the proposer's lock for 1.2 s in each second, and the applier for 4% of its time. Each write took that lock to read the clock | The clock is published without a lock |
| A proposal that started a group commit held that lock while it encoded and sent the appends | They are sent after unlocking |
| In the earlier run, each move of a depot had 67 streams list all depots under the state's lock: 0.6 s of CPU in 10 s | They share one list. The later run had this already |
| Each of a controller's 43,000 steps a second allocated a result | It no longer escapes |

The applier waited another 4% of its time for readers of the state, mostly the members' statuses. That remains.

Two alternating pairs with b90c7a6e followed on the same machines, each with a fault at second 30. The p99s of the whole runs are therefore no figures for a healthy fleet.

| Build | Typical: all; `decide`; `release`, ms | Lowest and highest p99 of a second before the fault, ms | The leader's applier, busy |
|---|---|---|---|
| b90c7a6e | 46; 27; 13 | 85 to 2,362 | 55 to 95% |
| New | 39; 24; 10 | 51 to 381 | 61 to 86% |
| b90c7a6e | 131; 86; 36 | 100 to 1,543 | 88 to 100% |
| New | 56; 36; 15 | 73 to 427 | 50 to 98% |

**The targets of 17 and 50 ms are missed.** The best second had 26 and 51. The new runs also refused or failed 25,801 and 5,915 writes, and the old ones none. On these machines changes do wait for the applier, although the leader lost at most 3% to steal in the new runs.

## `hub` has not become slower

Its plug to limit had been 66 to 100 ms at 935a1abd and 68 to 212 at b90c7a6e. The seed decides that figure. These are p99s of `hub --scale 0.1 --duration 20s`, whose hub has the full size:

| Seed | 935a1abd | b90c7a6e | 518ea461, with the new metrics |
|---|---|---|---|
| 11 | 53.7 | 53.6 | 53.4 |
| 12 | 165.5 | 165.3 | 165.5 |

The slowest arrivals agree too, at 91 and 3,047 ms. They [wait for a slow charger's cut](figures.md), which is an accepted cost, and the workload's events decide for how long. Compare `hub` only on equal seeds.

## Wrong guesses

- **That longer rounds would relieve saturated servers,** by merging more grants. At `--scale 0.3 --rate 11000 --server-cpus 3`, rounds of 8 and 16 ms instead of 4 saved 3 and 5% of the CPU. The second added 6 ms.
  Doubling every interval saved 9% and added 5 ms.
- **That a periodic check stalls the controller.** A trace had all seven workers in `checkChanges` for 18 ms. That is only where each step first allocates, and that machine lost 17% to steal.

## What stands in the way

- **The second commit.** A variant that took each ceiling write as committed at once, which is unsafe, had a median of 11.1 ms instead of 13.9, and a p90 of 15.2 instead of 20.5. Two safe forms were considered and not built.
  The store could raise ceilings when it applies a rule, but it does not know the depot's other caps, and too high a ceiling makes a successor doubt an enforced one.
  Or the leader could show the owner a rule before its commit, but a refused rule would then raise ceilings too.
- **The applier, on slower hosts.** It needed 9.5 µs for a change on one set of machines and 10 to 20 on the others, so [its partition](store-density.md#what-stands-in-the-way) is now the next step. Snapshots take 1.5 s of every 4, on all members at once,
  and the leader commits nothing until its own disk has it. In one traced second, its log writes then took 8 to 25 ms.
- **The CPU of a change,** for `--rate 50000 --server-cpus 9`. On the Xeon, at 12,000 changes/s, it is 47 µs in the api, 82 in the three stores, 54 in the controllers and 48 in the gateways. The profiles are flat, as after the earlier passes.

# Where the time goes

One machine cannot hold 600,000 chargers, so it leaves this question: with 50,000 changes/s on 16 machines of 8 cores,
which stage takes the time of a change and of a takeover, and how far is each from what the hardware allows?

## Method

`peak --scale 10` ran [on separate machines](../docs/workloads.md#on-separate-machines): three stores, four controllers and nine edge machines, all virtual AMD EPYC, not selected
for speed. An edge machine had an api node, a generator, six gateways and six simulators, the last two with `GOMAXPROCS=4`. Charger links and REST used loopback, with TLS. All other links crossed a tunnel
in user space, with a round trip of 2 ms, whose CPU time counts in the machines' totals. Speeds differ between machines, and steal changes within seconds.

- The stages of a change are `convergence_stages_ms` of the [verifier](../docs/history.md).
- A machine's time is from `/proc/stat`, once a second. A process's time is divided by the stacks of a 10 s CPU profile: a system call on a socket and TLS count as sending, one on a file as disk.
- **The limit of a change** is its network hops and one log write. There are five hops of 1 ms until a cut is in force: to the leader, to a follower and back, to the owner, and to the gateway. An increase needs
  two more, and a log write took 1.4 ms. That is 6.4 ms for a cut and 8.4 ms for a change. On one machine it is about 0.6 ms: a write of 0.2 ms, and an estimated 0.05 ms for each of eight hops.
- **The limit of the CPU** is 0.76 cores for 60,000 chargers on a Xeon: 13 µs for a frame out and in, 22 µs for a request, 200 µs for a log write, 4 µs for a change on each store, and the allocation.
  The EPYC machines need 1.6 times that, so 12 cores for 600,000.
- **The limit of connecting** is a [full handshake](tls-resumption.md) of 370 µs at both ends, on the edge machine's 8 cores.
- **The limit of a takeover** is the 250 ms timeout, plus a fence and a grant for 150,000 chargers at 21 µs each on nine edge machines and three controllers: about 0.3 s.

## Before the work on density

The servers are those of e053406b. Both runs on 16 machines were verified whole, and neither exceeded a cap or lost a write.

| Phase | Limit | Half; 90%; last. For changes: typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| A change, 60,000 chargers on 16 Xeon cores of one machine (seed 301001) | 0.6 ms; 0.76 cores | 4.1; 11.2 ms, with a p99 of 8.6; 5.4 cores | Typical: send 0.1, decide 2.4, release 1.3, deliver 0.3 ms. Cores: stores 1.7, gateways 1.5, api 1.1, controllers 1.1 | Decide grows to 7.2 ms |
| Topology of 600,000 chargers | Not computed | 43 s; 37 s in the second run | The command itself computed for 24 s | One process |
| Connecting (seed 301101) | 6.2 s | 38.9; 44.9; 51.4 s | Edge machines: 58% in user code, 34% in the kernel, 3% idle, 5% steal. The simulators' start is included | The last machine had twice the steal of most, in both runs |
| A change at 50,000/s (seed 301101) | 8.4 ms; 12 cores | **Not sustained:** 2.9; 7.1 s. 42 cores | Typical: 2,741 ms queued in the generator, decide 118, release 49, deliver 9. Proposals waited 100 ms for the leader's applier, which was 84% busy, while a log write took 1.4 ms | Waiting for that one goroutine. With a backlog over 12 s, four generators' idempotency keys had been evicted, and **981,792 writes got 409** |
| The leader in that run | | | 3.2 cores: computing 72%, sending 11%, disk 7%, collector 6%, scheduler 5%. It wrote 87 MB/s and sent 45 MB/s. Its machine was 29% idle | 12,900 log entries/s, of which 5,500 were the controllers' |
| A controller in that run | | | 2.5 cores: computing 76%, sending 14%, scheduler 6%, collector 3%. Its machine was 44% idle | Its session's receiver was 52% busy |
| An edge machine in that run | | | 35% in user code, 40% in the kernel, 22% idle, 3% steal. A gateway: sending 50%, computing 35%, scheduler 15%. An api node: computing 57%, sending 32% | On average 26 threads were ready and had no CPU |
| A safety cut in that run | 6.4 ms | 114 ms; p99 565 ms | It waited for the applier like any write | |
| A change at 25,000/s (seed 301102) | 8.4 ms | 69 ms; **74 s** | Typical: decide 40, release 18, deliver 10 ms | **One edge machine collapsed.** It lost 3.9 cores to steal for about 15 s, and its chargers then kept timing out and reconnecting for over two minutes, with 0.3 cores of steal. 72,630 leases expired, which violates P4 and P8 |
| One controller frozen for 5 s, in that run | 0.3 s | Median of each second: 742, 485, 238, 428 ms | The other three rose from 2.8 to about 4.9 cores, and from 6 to 19 MB/s | Its **return** was worse: medians of 350 to 840 ms for nine seconds, and cuts of 3.3 s, while depots moved back |

The collapse hides the p99 of the second run, and that machine's generator sent nothing. So only its medians count.

So the order of work is: the collapse; the applier, where a single goroutine is busy and all others wait; the edge, where whole machines are busy; and the return of a controller.

## After it

The next question for the same 16 machines: is the load sustained now, does a takeover fit in a second, and which stage is the slowest?

The servers are those of 19781b80, with the changes to the [gateway](gateway-density.md), the [api](write-path.md), the [store](store-density.md) and the [controller](controller-density.md).
This is one run of 80 s (seed 301105), with 1,500 connections for each generator, on **other machines than above**, so a difference is not all due to the code. It was verified whole.
No cap was exceeded, no acknowledged write lost and no lease expired. **It does not count as a benchmark:** 43,465 operator writes got 429, none in the first 30 s, and the p99 outside the faults was 1.3 s, which violates P4.

| Phase | Limit | Half; 90%; last. For changes: typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| Topology | Not computed | 15 s | The command itself computed for 16 s, on several cores | One process |
| Connecting | 6.2 s | 25.6; 34.9; 42.5 s | Edge machines: 56% in user code, 33% in the kernel, 5% idle, 6% steal | The last machine was the slowest: under load its gateways needed 1.6 cores, and the others' 1.2 to 1.4. The one before it lost 2.1 cores to steal |
| A change at 50,000/s | 8.4 ms; 12 cores | 61 ms; 1.8 s. Before the first fault, the median second had a p99 of 159 ms, and the worst 566. 30 cores, 37 KiB a charger (59 before) | Typical: send 0.6, decide 37, release 18, deliver 6 ms. A proposal took 11 ms, and a log write 2.1 | The slowest 1% are of the takeover below: send 673, decide 999, release 134, deliver 9 ms. One controller's machine lost 4.5 of its 8 cores to steal throughout |
| The leader | | | 2.9 cores: computing 70%, sending 10%, collector 8%, scheduler 7%, disk 5%. It wrote 83 MB/s and sent 39 MB/s. Its machine was 33% idle | Its applier was **68% busy**, against a target of 40% |
| A controller | | | 1.7 to 2.0 cores: computing 72%, sending 12%, scheduler 10%, collector 5%. Three of the four machines were over half idle | Steal on the fourth |
| An edge machine | | | 37% idle, 7% steal. A gateway: sending 38%, computing 38%, scheduler 21%. An api node: sending 43%, computing 40%, scheduler 12% | Simulators use more CPU than the gateways beside them |
| A safety cut | 6.4 ms | 28 ms; p99 390 ms | | The takeover |
| One controller frozen for 5 s | 0.3 s | p99 of each second: 1.5, 2.0, **2.2**, 1.8, 1.3 s. Cuts: at most 773 ms | The three others lost 2.9 to 4.5 cores each to steal in these 20 s | Slower machines. The return took 18 s, with a worst second of 2.0 s and cuts of 914 ms |
| The leader frozen for 5 s | 0.3 s | 1.1 s, then 0.6 and 0.2. Cuts: 586 ms | | Waiting for the election |

### The other runs

All were verified whole, and none exceeded a cap, lost an acknowledged write or expired a lease.

| Seed, build | Load | Result |
|---|---|---|
| 301103, cfd98405 | 50,000/s, default connections | **Not sustained.** All three stores lost 1.6 cores to steal, and the applier was 98% busy at 40,000 writes/s. The p99 was 6.9 s, and 1.66 million writes got 409. Connecting took 40.8; 44.6; 45.6 s |
| 301104, cfd98405, the same machines | 25,000/s, 1,000 connections | Valid. Typical 46 ms, and a p99 of 626 ms outside the faults. The worst second of a frozen controller and its return had 1.3 s, and of a frozen leader 0.8 s. One edge machine lost 3.9 cores to steal for 30 s, and **did not collapse** |
| 301105, 19781b80 without the spacing of ceiling writes, on the machines of the table | 50,000/s for 40 s, no fault | Typical 49 ms, a p99 of 750 ms, and 214 ms in the median second; 142 writes got 429. Without the spacing, the controllers made 4,200 proposals/s instead of 790, and the applier was 70% busy instead of 68%. Steal differed, so one pair shows neither a gain nor a loss in latency |

**Wrong guesses.** We read the 409s as a fault of the store's key window. The generator had dated each call when it encoded it, up to 12 s before its first send. We also took the cost of each log entry for
the applier's main cost, since it was 70% busy at 25,000/s. The profile gave entries 4%, and the rest to cache misses.

## After the second pass

The applier now needs less time for a change, and a [slow controller](slow-controllers.md) gets fewer depots. The questions for the same 16 machines: does a run without faults now count, on three seeds?
How long is the worst second of a frozen controller, leader or gateway? And how soon do writes resume after a power loss of all stores, which no run at this size has tried?

The answers are no; 1.9 to 5.5 s; and within 6 s. These are three runs of 03a9cf4c on one set of machines, again other ones than above. Their hosts were contended: in each run, three to five machines
lost 20 to 54% of their time to steal. Shares are of the first 28 s.

| Phase | Limit | Half; 90%; last. For changes: typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| Topology | Not computed | 17 to 24 s | The command itself computed for 14 to 17 s | One process |
| Connecting, three runs | 6.2 s | 32; 44; 60 s. 42; 44; 54 s. 33; 46; 49 s | Not profiled | The last machine was another one each time |
| A change, no fault, 30 s (seed 450002) | 8.4 ms; 12 cores | 69 ms; **3.2 s**, which violates P4. No write failed. 36 cores, 41 KiB a charger | Typical: send 0.7, decide 43, release 20, deliver 6 ms. The leader's applier was 76% busy, with 11% steal | The slowest 1% waited 2.7 s in a generator. One edge machine had 33% steal and 8% idle time, and is the probable one |
| A safety cut in that run | 6.4 ms | 40 ms; p99 475 ms | | |
| The machines in that run | | | Stores: 18 to 33% in user code, 11 to 23% in the kernel. Controllers: 13 to 35% and 16 to 18%. Edge: 25 to 36% and 30 to 40% | Two controllers had 33 and 42% steal. Their shares fell as low as 14 and 16%, and they spent 40% of the others' time in user code |
| A change, the 42 s before the power loss (seed 450003) | 8.4 ms | The p99 of each second was 64 to 894 ms, with a median of 279 | The applier was 81% busy, with 12% steal | While the leader had under 3% steal, the median change took 29 to 38 ms, and with 20% it took 100 to 400 |
| A change, the 30 s before the faults (seed 450001) | 8.4 ms | The p99 of each second was 104 to 1,145 ms, with a median of 382 | The applier was **47% busy**, with 2% steal: 9.5 µs for a change | Five machines had 20 to 54% steal, among them a follower |
| A controller frozen for 5 s | 0.3 s | p99 of each second: **1.9**, 1.5, 0.9, 0.3, 0.1 s. Cuts: 763 ms | | Its return did not show. 18 s after it, changes took up to 2.4 s for four seconds, which is not traced |
| The leader frozen for 5 s | 0.3 s | **5.5 s**, and cuts **4.0 s**. Normal after 14 s | A successor led after 0.6 s, and answered the controllers' heartbeats. But almost nothing was saved until the frozen member returned | The majority now needed the follower with 54% steal, whose applier was 98% busy and about 3 s behind. Its applier alone does not explain it: on one machine, with a follower whose applier was made to lag by 5 s, a frozen leader cost 0.3 and 0.5 s. It is not traced |
| A gateway frozen for 5 s | 0.2 s | At most 858 ms. Cuts: 378 ms | | |
| A power loss of all stores, which were started 1.4 s later | Not computed | A leader 2.2 s after their start. The waiting cuts were in force after about 5.7 s, so 7.0 s after the loss. Normal 16 s after the start | Not traced | The generators' backlog. 33,643 writes failed |

The second and third run were verified whole: no cap was exceeded, no acknowledged write lost, and no lease expired. **The first does not verify.** Our script stopped the servers while one machine still read the rules back,
so 3.2 million writes were not compared. That machine's chargers ran on without controllers. 569 leases expired, and the verifier counted 577 violations of P5 and 169 of P8. The 20 that it lists are all from 18 s after the end of the load,
with fallbacks up to 2 s late. Its simulators were probably starved by their own reconnects. The others' times are not known, since the history was not kept.

### What stood in the way then

The typical change takes six to eight times its limit, and the servers use three times their limit of CPU.

- **The applier.** It needs 9.5 µs for a change on a machine without steal, and 15 to 16 µs with 11 or 12%. Only a [partition](store-density.md) of rules and idempotency keys would reach 40% there.
- **Slow machines set the tail.** Work now moves away from a slow controller. A leader with 20% steal keeps leading, since it hands over only when it is starved, and nothing moves chargers or writers from a slow edge machine.
- **A slow follower is a second fault.** It shows only once the majority needs it.
- **Decide is 28 to 48 ms.** We did not divide it among the api's batches, the tunnel, the proposal and the controller's rounds.
- **Connecting** is five times its limit, with the simulators' start included. We did not profile it.

## Before the work on waits and the cold start

The questions for the same 16 machines, which one machine cannot answer since it holds neither the fleet nor the hops: what do the edge machines compute while the chargers connect,
and in which batch, commit or round does a change wait? The servers are those of 518ea461.

This is one run of 60 s without faults (seed 620101), verified whole. No cap was exceeded, no write failed and no lease expired. **It violates P4.**

| Phase | Limit | Half; 90%; last. For changes: typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| Topology | Not computed | 17 s | The command itself computed for 16 s | One process |
| Connecting | 6.2 s | 29.6; 39.0; 43.6 s | Edge machines: 59% in user code, 32% in the kernel, 6% idle, 3% steal. [Simulators took 58% and gateways 41%](cold-start.md) | A slower machine: 1.7 times the CPU for the same work |
| A change | 8.4 ms; 12 cores | 47 ms; **5.5 s**. 31 cores | Typical: send 0.6, decide 28, release 14, deliver 6 ms | The slowest 1% waited 5.6 s to be sent. One edge machine had 46% steal and 7% idle time, and its generator is the probable one. In the 14 s in which it kept up, the p99 of a second was 159 to 590 ms |
| A safety cut | 6.4 ms | 25; 416 ms | | |
| The leader's machine | | | 27% in user code, 24% in the kernel, 4% on disk, 41% idle, 2% steal | One follower had 21% steal |
| The controllers' machines | | | 7 to 25% in user code, 15% in the kernel, 40 to 50% idle | 10 to 35% steal. The slowest had a quarter of a share |
| The other edge machines | | | 17 to 35% in user code, 24 to 41% in the kernel, 20 to 57% idle, up to 12% steal | |

So connecting computes, and gets less to do. A change waits, so the stages must coordinate differently.

## After the work on waits

The questions for the same 16 machines: what have the [shorter waits](stage-waits.md) gained against b90c7a6e, alternating on the same machines? How long is the worst second of each single fault,
and when are writes normal after an outage of the stores? Steal, 54 gateways and the takeover of 150,000 chargers exist only there.

All runs below were verified whole, and none exceeded a cap or lost an acknowledged write. Leases expired only in the outages. Each table has its own set of machines, so only rows of one table compare.
**No run counts as a benchmark:** each new one refused operator writes, and each old one violated P4.

### Alternating with b90c7a6e

Seed 620301, 45 s, with one controller frozen from second 30 to 35. These are two pairs, not three.

| Build, in run order | Connecting: half; 90%; last | Outside the fault: median; p99 | Typical: decide; release; deliver | Worst second of the freeze | Refused writes | Cores | Most steal |
|---|---|---|---|---|---|---|---|
| 3fc55fd5 | 34; 37; 37 s | 35; 253 ms | 24; 10; 4 ms | 1.5 s | 25,801 | 37 | 20% |
| b90c7a6e | 33; 35; 39 s | 45; 1,981 ms | 27; 13; 6 ms | 2.1 s | 0 | 36 | 26% |
| 3fc55fd5 | 30; 31; 33 s | 52; 314 ms | 36; 15; 4 ms | 1.1 s | 5,915 | 37 | 6% |
| b90c7a6e | 32; 35; 36 s | 128; 1,496 ms | 86; 36; 5 ms | 1.0 s | 0 | 35 | 11% |

Part of the lower p99 is that [late writes are now refused](write-limiter.md), 0.3 to 1.1% of all. Two runs of one build differ about as much as the builds do.

### On contended machines

Seed 620201, with a round trip of 3 ms and up to 50% steal. Without faults, 804ccc47 had a median of 65 ms and a p99 of 598 ms, and refused 33,672 writes.
Its run with faults violated P4, and showed two regressions that no small run had. A frozen controller gave a median of 4.3 s, since the slowest survivor got 90,000 chargers and its lag throttled all operators.
And [the record leader held entries for its lagging followers](failover-backlog.md#what-600000-chargers-showed), which stopped routine writes for 8 s, and probably dropped audit entries.
b90c7a6e then had 1.4 s for the frozen controller, with less steal, and up to 10 s after a frozen and a slow leader.

### Where the time goes now

Two runs of 6f3fe611 (seed 620401): 105 s with five single faults, and 85 s with the outage. A third, of 200 s, has no figures but its cold start, since the verifier ran out of its 32 GiB.

| Phase | Limit | Half; 90%; last. For changes: typical; slowest 1% | Where the time went | Why the last were last |
|---|---|---|---|---|
| Connecting, three runs | 6.2 s | 25; 35; 39 s. 30; 34; 44 s. 22; 25; 27 s | The fastest machine of the first: simulators 88 and gateways 54 core-seconds | In the first, the last machine needed 1.8 times the CPU of the fastest |
| A change outside faults, two runs | 8.4 ms; 12 cores | 32; 483 ms. 26; 306 ms. 30 cores, 60 KiB a charger | Typical, in the first: send 0.6, decide 19, release 8, deliver 3 ms | Steal. The best ten seconds had medians of 16 to 19 ms and a p99 of 39 to 62 ms. Seconds 19 to 24 had up to 1.5 s, and 21,931 writes were refused then; we did not trace which machine was behind |
| A safety cut, over the first run | 6.4 ms | 19; 235 ms | | |
| The machines, in its first 32 s | | | Stores: 16 to 22% in user code, 13 to 21% in the kernel, 46 to 63% idle. Edge: 19 to 24%, 27 to 33%, 23 to 43% | Two controllers had 28 and 38% steal, and so only 26,000 and 49,000 chargers. Edge machines had 4 to 28% |
| A controller frozen for 5 s | 0.3 s | 341 ms, and **1.2 s** four seconds after its return | It was one of the slow two, so this takeover was a third of the usual size | Not traced |
| The leader; a gateway frozen for 5 s | 0.3 s | 468; 533 ms | | |
| A controller; the leader at half of its CPU for 15 s | 0.3 s | 332; 647 ms | The leader handed over within 3 s. The controller was the other slow one | |
| The stores cut off for 40 s | | From the heal, the median was normal after 4 s, and **the p99 under 1 s after 9 s** | No controller timed out, the balancing moved under 5% of the chargers in the next 4 s, and no sample had the history's queue above 90% | Probably the backlog of the generator whose machine had 42% steal |

Leadership of the control state changed for lost CPU six times from the start of the first run's servers to its end, once for the injected fault.

### What stands in the way now

- **Steal sets the tail.** Work leaves a slow controller and a slow leader. Nothing moves chargers or writers from a slow edge machine, and this layout ties them to it.
- **The applier.** It was 50 to 98% busy on the slower machines, so [changes do wait for it](stage-waits.md) there. A partition is the next step.
- **A second commit.** An estimated half of the changes raise a ceiling, and their limit is 11.8 ms.
- **The cold start computes,** and [the simulators take 60% of it](cold-start.md#what-stands-in-the-way).

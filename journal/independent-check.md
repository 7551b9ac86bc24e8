# The independent check

## Problem

The verifier, the simulator and the controller were written together, so they could share a misreading of
the protocol. The verifier also trusts the controllers' own record of their grants, and cannot check a
history in which the topology changes. `test/audit` was written by someone who wrote none of them, from the
documentation and `charger.proto`. [docs/promises.md](../docs/promises.md) lists what is promised and what
the audit leaves out.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Whose clock? | One process records all chargers and clients. | Several recorders, whose clock offsets need slack in every check. The cost is scale: 1,920 chargers is the most that was run. |
| What is an exposure? | The grant in force, and each received grant that the charger would still apply, also if its link dropped it. | Applied limits alone, which miss a grant that happened to be lost. |
| Where is a moving charger? | Each grant counts at the position that the topology of its epoch gives. | The time of the topology write, which the client knows only as an interval. |
| When does a lowered rating hold? | From the first depot status that reports the exposure within it. | A fixed delay, which is wrong for a charger that is cut off. |
| Linearizability | Every write is repeated until its outcome is known, so the versions give the order. The audit trail shows writes that no read saw. | A search for a linearization, which the verifier already does. |

`net/http` silently repeats a request that has an `Idempotency-Key` header. That would hide an attempt with an
unknown outcome behind a 503, so the client spells the header in lower case.

## The checker can fail

`go test ./test/audit` alters a passing record in 27 ways, and requires the matching check to fail each time.
Three faulty builds were also run for 30 s each:

| Build | Violations of a rating | Of an enforced cap |
|---|---|---|
| A new owner ignores the ceilings (S8) | 1,562 | 338 |
| Any device may use a charger id (S12) | 2,121 | 612 |
| A charger moves without draining (S13) | 1,670 | 248 |

## Results

Seeds 1 to 15, with 72 to 1,920 chargers and three or five stores, up to commit 9b25a8d: 261 faults, 54,715
saved writes, 1,039 topologies, 1,632 enforced caps and 1.18 million grants. Seed 11 used `record` against a
running cluster on the same machine.

| Check | Runs that failed, of 15 |
|---|---|
| P1, P3, P5, and P2 apart from its time limit | 0 |
| Final limits equal the reference targets; no crash; recovery without help | 0 |
| P4: p99 within 1 s | **7**, at 1.0 to 2.5 s. The others had 51 to 877 ms. |
| A refusal within 5 s | **1**: four writes, at up to 5.9 s |

The machine was shared, at load averages near 50 on 32 cores. The P4 misses came in three groups. In each,
all the separate clusters that were being measured slowed down in the same seconds; in the last group, the median
rule read of all four went from 10 ms to about 500 ms. During the late refusals the recorder itself stalled
for 0.5 and 0.6 s, and the api's timeout of 4.5 s leaves only 0.5 s. So the evidence points to CPU starvation,
but these runs do not establish P4. The limits were not changed.

Seeds 211 (480 chargers) and 212 (960 chargers, five stores) ran later, at commit 6511336, beside only the
[soak test](soak.md). Their 50 faults and 16,409 saved writes passed every check, with a p99 of 14 and 22 ms.

The documentation was enough to write a charger, with one trap: "after a Fence, the fence's epoch and
sequence 0", read literally, lets a repeated `Fence` reset the sequence, which defeats S2. The reference
charger was right. The protocol page now says so, and what a boot resets.

## The repeat on separate machines

Four more runs used commit 92363c4. **No check was violated, P4 and the 5 s refusal included.** Two ran on
11 virtual machines: five stores, three with a controller and a gateway, two api nodes and the recorder, which had
4 cores to the others' 2. Their processors differ by up to a factor of two, and a round trip takes at least 2 ms.

| | Seed 31 | Seed 32 | Seed 34 | Seed 35 |
|---|---|---|---|---|
| Machines, stores, chargers | 11, 5, 960 | 11, 5, 960 | 1, 3, 480 | 1, 5, 960 |
| Faults | 18 in 240 s | 16 in 240 s | 25 in 150 s | 36 in 150 s |
| Saved writes | 26,729 | 27,384 | 8,262 | 12,498 |
| Grants | 696,686 | 703,988 | 127,758 | 376,141 |
| Reports of an enforced cap | 345 | 337 | 208 | 218 |
| Writes timed without a majority | 227 | 203 | 346 | 154 |
| Convergence p50, p99 | 14, 30 ms | 18, 38 ms | 4, 10 ms | 5, 15 ms |

| Fault | Seed 31 | Seed 32 |
|---|---|---|
| Partition | The leader; a controller and gateway from the stores; two sides with all roles; no majority for 38 s | A controller and gateway from the stores for 36 s; two pairs of stores that share the fifth |
| One-way partition | Two stores, the leader among them, cannot send; two cannot receive; a controller and gateway cannot send | Two stores cannot send; chargers cannot send to two gateways |
| Power loss | One, two and all five stores; a controller and gateway; an api node | Two stores, then a third for 36 s; one and all machines with controllers and gateways |
| Pause | The leader; a controller and gateway for 10 s | The leader; a controller and gateway for 35 s |
| Kill | The leader, a controller, a gateway | The same, the leader twice |
| Disk | A wiped store | A wiped store, and one rolled back by 20 s |
| Network | | 30 s with 3% loss, duplicates, reordering and a round trip of 20 to 30 ms |

Faults overlapped in seed 32. A power loss killed the processes without closing their connections and dropped
unsynced writes; the runtime directory was then cleared. `record` has no fault times, so the markers of the three
lost majorities were inserted afterwards from the injector's log, 0.2 to 0.5 s after each fault and 0.1 s before
its repair. The records pass with and without them. P4 is measured only in the last 10 s, without faults.

## The repeat at commit 2a1d87d

A model that wrote neither the product nor the audit compared the documents with the checker, and found these gaps:

| Gap | Change |
|---|---|
| Heartbeats were ignored. | In the healthy phase, no connection may be silent for over 4.5 s. Build a98f7ba, whose period is 5 s, fails 142 of 381 evaluations (seed 5106). |
| A lease could expire unnoticed. | One above 0 A may expire only if it overlaps an impairment of its link or a lost majority. |
| Any request could get 429. | A safety write may not, and a 429 must have `Retry-After`. |
| No altered record tested the 5 s refusal. | One does, and each new check has one. |
| The chargers lacked `TCP_USER_TIMEOUT`. | They set it. |

Besides what [docs/promises.md](../test/audit/doc.go) lists, the audit still does not check resend intervals, the
delay of a 429, the audit entries of topologies, token revocation, or that a takeover changes no limit.

Each seed ran once, and **no promise was violated.** The 21 machines were those of
[separate-machines.md](separate-machines.md#setup). Seeds 5104 and 5105 repeat its two runs, and were checked by the
product's verifier, whose `enforced_caps` and `refused_writes` that load does not exercise. The local runs had eight
cores of a machine that also ran the soak test. Rows P1 to P5 count evaluations.

| | Audit, 5102 | Audit, 5103 | Audit, 5101 | Partitions, 5104 | Power, 5105 |
|---|---|---|---|---|---|
| Machines, stores, chargers | 1, 3, 480 | 1, 5, 960 | 21, 5, 960 | 21, 5, 60,000 | 21, 5, 60,000 |
| Saved writes | 8,123 | 14,162 | 56,263 | 1,851,815 | 1,599,651 |
| P1 | 1,153,163 | 2,583,554 | 7,336,989 | 12,591,926 | 11,981,011 |
| P2 | 40,360 | 70,696 | 282,308 | 5,835,219 | 5,072,442 |
| P3 | 121,615 | 233,644 | 687,129 | 17,815,463 | 16,334,743 |
| P4: changes outside faults | 2,199 | 4,760 | 8,711 | 69,704 | 100,807 |
| Their p50, p99 | 7, 15 ms | 11, 47 ms | 21, 48 ms | 31, 71 ms | 33, 187 ms |
| P5 | 134,468 | 259,602 | 735,296 | 16,409,520 | 14,994,365 |
| Heartbeats | 383 | 790 | 2,340 | | |
| Expired leases | 274 | 538 | 374 | 0 | 0 |
| Of those, on a working link with a majority | 0 | 0 | 0 | 0 | 0 |

Seed 5101 had seven partitions, three of them one-way and one without a majority for 35 s. One, two and all five
stores lost power, as did both controllers, a gateway and an api node. The leader was paused twice for 5 s, and a
controller and a gateway for 34 s. The two lost majorities were marked afterwards from the injector's log, 0.1 s
inside each. **Without those markers, the new expiry check at first reported 174 violations.** That was the checker's
error, because leases must expire without a majority. It now runs only on a record with fault times; its counts on those
did not change.

Two delays break no promise:

- **Safety writes took up to 3.1 s on a saturated api node.** In seed 5101, five other machines opened 7,000 TLS
  connections to one api node with 2 cores, and sent routine writes with a failing `If-Match` for 25 s. The audit got 223
  responses with 429, after 0.6 to 3.5 s. None was for a safety write, and none saved anything. Safety writes had taken at
  most 26 ms just before, and still took up to 1.8 s near the end. [rest-api.md](rest-api.md) has 0.2 s for a local node.
- **The power loss of all five stores delayed changes by 5.6 s** in seed 5105, against 3.6 s in seed 303. The stores were down for 2 s,
  and had compared logs 1 s later. The election then waited 1.8 s, because Raft does not campaign before it has applied the
  membership changes in its log, which the earlier rejoins had put there. The backlog outlasted the verifier's 5 s of recovery
  time, so the slowest change outside faults took 935 ms.

## The repeat at commit 588d4c7

That commit keeps an unfenced charger responsive after a disconnect, until its fence is overdue. Another model that
wrote none of the code reviewed it and ran each seed once. **No promise was violated.** The local runs had eight cores
of a machine that also ran chaos scenarios.

| | Seed 6201 | Seed 6202 | Seed 6203 |
|---|---|---|---|
| Machines, stores, chargers | 1, 3, 480 | 1, 5, 960 | 11, 5, 960 |
| Faults | 21 in 150 s | 23 in 150 s | 16 in 155 s |
| Saved writes | 8,435 | 15,627 | 35,106 |
| P1 | 1,410,229 | 2,583,291 | 4,945,203 |
| P2 | 41,393 | 78,113 | 175,004 |
| P3 | 131,037 | 238,113 | 471,616 |
| P4: changes outside faults | 2,253 | 5,079 | 4,223 |
| Their p50, p99 | 6, 13 ms | 9, 25 ms | 20, 43 ms |
| P5 | 141,762 | 266,146 | 503,912 |
| Expired leases | 135 | 669 | 28 |
| Of those, on a working link with a majority | 0 | 0 | 0 |

Seed 6203 had five partitions, one of them one-way and one without a majority for 12 s. One, two and all five stores lost
power. The leader was paused for 4 s, and a controller for 33 s. Five times a gateway was stopped 50 to 160 ms after a
controller and both restarted, twice with a round trip of 300 ms to the chargers, to keep fences unanswered. The two lost
majorities were marked as for seed 5101, and the record passes with and without the markers. The audit does not check that
a takeover changes no limit, so these runs show that the fix is safe, not that it works.

**The change cannot break P1, but it can delay `enforced`.** A disconnect still releases nothing (S4), the charger still
counts at its ceiling (S8), and headroom and `enforced` come from the exposures. Only the further cut of the reachable
chargers waits. A temporary test on the reconciler's fixture lowered a cap from 60 to 36 A at a takeover, with one of three
chargers unfenced. The other two were always cut to their shares in 20 ms. The simulated times until `enforced` were:

| The unfenced charger | Epochs, 0.8 s apart | Before | At 588d4c7 |
|---|---|---|---|
| Disconnects | 1 | 0.02 s | 1.08 s |
| Is silent | 1 | 1.08 s | 1.08 s |
| Connects and disconnects in each epoch | 100 | 0.02 s | 80.2 s |
| Is silent | 100 | 80.2 s | 80.2 s |

Within an epoch the bound is 1.1 s, because only the fence's answer cancels the timeout. But every epoch restarts it,
so a depot whose topology or owner changes more than once a second postpones that cut for as long as this lasts. In the
80.2 s cases the limits exceeded the cap, which was not yet `enforced`, until the lease expired after 27.7 s.

## The repeat at commit dbfa5ac

Since e9af1ff, the store's state lost its pointers, the simulator got event loops, and resends, fence timeouts and batching
changed. A model that wrote none of this reviewed it against S1 to S13, compared [docs/promises.md](../docs/promises.md) with
the runs below, and ran each seed once. **No promise was violated at dbfa5ac.** The review found two errors, both in the measurement:

| Error | Effect | Fix |
|---|---|---|
| Since 7aa24eb, the simulator read its clock before its socket. | A grant could be recorded as applied before it was sent: 4 of 147,768 on four busy cores, by up to 1.3 ms, and none of 127,082 at e9af1ff. Latencies were too low, and that run reported a false violation of P1. | e09c52f. The same run then had none of 152,790. |
| Since 5b07acc, `bench` and `chaos` accepted a history that was verified only up to a cutoff. | An open event file could have hidden a violation. Not observed. | 70a9962 |

**The new state behaves as the old one.** A temporary test applied the same 96,000 random entries, from 24 seeds, to both packages, and
compared every result, session update, read and snapshot. It had up to 3,805 rules with ids that are prefixes of each other, every kind of
write, about 600 restores from the other package's snapshot, and 1,800 snapshots that were encoded late. It covered 97% of the
statements; 20 seeds used lower limits and retentions, to reach them. Two seeds first failed by the test's own error, when both packages
refused a new generation for the same reason. Two million writes with idempotency keys, 203,122 of them repeats, also gave equal results. A `dev`
directory with a snapshot went from the old build to the new one, back and forth again, with equal rules, topology, audit entries, tokens and repeated writes.

The local runs shared 32 cores with benchmarks, at load averages of 46 to 120. Rows P1 to P5 count evaluations.

| Audit | Seed 7201 | Seed 7202 | Seed 7203 |
|---|---|---|---|
| Machines, stores, chargers | 1, 3, 480 | 1, 5, 960 | 11, 5, 960 |
| Faults | 22 in 150 s | 32 in 150 s | 21 in 270 s |
| Saved writes | 8,296 | 18,847 | 52,123 |
| P1 | 1,163,286 | 3,240,367 | 6,695,950 |
| P2 | 41,343 | 93,844 | 262,306 |
| P3 | 122,112 | 292,342 | 634,102 |
| P4: changes outside faults | 2,360 | 3,989 | 3,998 |
| Their p50, p99 | 6, 25 ms | 21, 113 ms | 21, 48 ms |
| P5 | 135,704 | 315,618 | 686,516 |
| Expired leases | 283 | 306 | 336 |
| Of those, on a working link with a majority | 0 | 0 | 0 |

Seed 7203 had six partitions, two of them one-way and one without a majority for 36 s. One, two and all five stores lost power, as did an
api node, and one and all machines with controllers and gateways. The leader was paused for 4 s and killed twice, a store was wiped, and a
controller and a gateway were paused for 34 s. For 26 s, what the chargers and clients sent had 2% loss, reordering and 60 to 100 ms of delay,
during which a controller and a gateway were killed. The two lost majorities were marked as for seed 5101, and the record passes with and without the markers.

| `chaos --scale 0.01 --rate 300 --duration 1200s` | Seed 921 | Seed 922 | Seed 923 | Seed 924 |
|---|---|---|---|---|
| Further flags | | `--stores 5` | `--network cellular` | `--controllers 3 --gateways 3` |
| Faults | 147 | 147 | 140 | 138 |
| Saved changes | 360,912 | 355,582 | 367,127 | 360,914 |
| P1 | 1,638,376 | 2,000,486 | 1,522,218 | 1,793,520 |
| P2 | 1,246,129 | 1,227,722 | 1,271,887 | 1,249,754 |
| P3 | 2,025,457 | 2,292,080 | 2,362,250 | 2,069,814 |
| P4 | 78,770 | 86,283 | 83,492 | 82,884 |
| Of those, changes outside faults | 4,445 | 5,234 | 4,682 | 4,536 |
| P5 | 1,762,199 | 2,027,569 | 2,080,462 | 1,765,456 |
| Convergence p99, faults included | 4.1 s | 5.8 s | 4.9 s | 4.6 s |

Only seed 922 had failed writes (5,872) and expired leases (1,086, one for each charger), through its 30 s without a majority.
The simulation passed 200,000 schedules (3,585 simulated hours), and caught all 30 mutations.

These runs do not saturate an api node, so only unit tests and [rest-api.md](rest-api.md) cover the new pacing of TLS handshakes.
They have at most 1,086 chargers, and probably never make a gateway busy enough to space its messages.

## Changed tests

**The recovery simulation counts a rejoining member as failed.** With that exemption removed, 23 of 2,500 seeds
failed, all because the healed cluster made no progress. None lost a write, diverged or read stale data. The
exemption is right for progress, but it also kept those schedules from the safety checks.
`TestDiskLossDuringARejoinCostsOnlyProgress` now runs them, and the manual states the consequence. A cluster that
stays stopped applies nothing, so no test shows what an override would keep there.

**The verifier matches a Status to one of several states in a microsecond.** This is as strict as it can be. It
changes which report an owner is taken to have seen, and so only `raising_grants` and the clock bounds; the
sums against ratings and enforced caps do not use it. The old code credited the owner with a state that it could
not have seen. The match is still a guess if a state in that microsecond had no `Status`, or two, and is then off
by states of that same microsecond. The same commit lets each charger, not the whole depot at once, show
recovery. That is weaker, but a depot under load is never wholly at its targets, and `final_limits` covers the end.

**Deferring routine acknowledgements (813185f) disabled a gateway test.** The statuses of
`TestControllerThatDoesNotReadStillReachesChargers` became deferrable and merged into about 60 batches, so the
controller, which blocks after 1,000, never blocked. Each now acknowledges a new cut, and the stream stalls at 2,912
batches. The same commit made every grant of these tests a cut, so `TestDeferredStatusIsRelayedByATick` now covers
the routine lane. The router's tests follow the new behavior and are as strict as before.

**Two tests no longer depend on the machine's speed (79dc4fc).** Both are stricter. A process counts as exited only
without other threads, and the forged latency is 2 s more instead of 10,000 times as much. That forgery now delays
only rule changes, not plug events, and as before it proves nothing on a machine whose own record misses P4.

**Two expectations changed between e9af1ff and dbfa5ac, and both are still exact.** A stalled safety cut is sent seven times instead
of six, by the early resend. The released snapshot is compared with its rules sorted by id, because their order has no meaning.
The simulator skips a link's queue only if the link has no delay, loss or impairment, so the network profiles are unchanged.

## The check of version 2, at commits 96e1da4 and 499d4c2

A model that wrote none of the product listed P1 to P8 and the guarantees in `docs/`, and then what no fault test did.
Each new feature had a schedule of its own in the simulation, and **the features never met**:

- totals beside meters, OCPP chargers or settle times;
- OCPP chargers beside restores and renames;
- bursts of scheduled starts beside a far cap, and streams of starts as load;
- P8 in a depot under a total, which the verifier skips;
- any of these with chargers that share no code with the product.

### Method

`test/audit` failed on its first two seeds, by two errors of its own. It found a grant's topology by the epoch, which an edit
now keeps, and its reference allocation had been changed to admit idle chargers. The same two records pass with both repaired.
The model that wrote this check also made that repair.

A temporary extension, which is not in the repository, ran 64 chargers in 8 depots on real processes. Its native chargers follow
steps, or do not, and its OCPP 1.6J stations are `leased` or `acknowledged`. Thirteen clients write plain, scheduled, label and total
caps. Meters change and stop, admins rename, move and revoke, links fail, and so do servers, with restores among the faults.
It records the current in force on the physical wires, settling included. At every increase and every 100 ms it checks ratings, each
cap from its `enforced` or `secured`, the cap history, and that no vehicle waits 5 s with room for it (0.6 s under mild caps).

### Findings

| Promise | Finding | State |
|---|---|---|
| P1 | A low reading in one depot went into the budgets of others, whose grants do not end with it. With two dark depots, an enforced total of 140 A carried 260 A for a lease, and then 186 A until the run ended. | Fixed. A total reserves `max_base_load_amps`, and a reading frees current in its own depot only. The price is that a total below the sum of those maximums stops the metered depots and stays `blocked`. |
| P1, P4 | After a restore, an `acknowledged` OCPP charger kept the backup's fallback ceiling. Its renewal failed the assertion of O4, and the depot got no more grants. An edit of `ocpp.trust` before the confirmation did the same. | Both fixed. The simulation now restores beside OCPP chargers; 12,000 schedules pass. |
| P8 | After seven mild caps within 0.5 s, a cap of 0 A ten hours later stopped reachable vehicles: OCPP for 2 minutes, native for up to 0.3 s. The last horizon and the second OCPP step each have the caps of all later starts. | Both fixed. A burst is merged into an earlier step. |
| P6 | One batch of 1,000 fleet caps that start 30 ms apart evades the pacing of fleet writes. With 2,000 depots it took two cores of each controller, and the slowest safety cut 1.02 s at a load average of 36, and 2.6 s at 90. With 400 depots that was 46 ms at 35, and 12.8 s at 196. | Open, and now an assumption of P6. No single function dominates the profile. |
| P8 | A vehicle that arrives while its charger's standby current is being withdrawn is stopped for a round trip, or for `min_pause_seconds`, which is 60 s for OCPP. | Open. The owner does not know of the vehicle yet. |
| | An api node refused an earlier admin token with 403 a few milliseconds after a restore was confirmed. | Open; nothing is lost. |

A wrong guess: the first two random runs that exceeded a metered total did so for 0.2 s at most, which looked like the stated
exception for meters. Only a directed run with dark depots showed that nothing bounded it.

### Results after the fixes

Each seed ran once, on a shared machine, and no check was violated.

| | 96e1da4 | 499d4c2 |
|---|---|---|
| `test/audit`: seeds, faults | 9201 and 9202, 58 | 9203, 33 |
| Saved writes, grants | 19,756, 300,542 | 12,396, 178,886 |
| Convergence p99 without faults | 8 ms | 9 ms |
| Extension: runs, server faults, restores, edits | 7, 145, 11, 269 | 4, 77, 2, 153 |
| Caps checked from `enforced`, from `secured` | 348, 285 | 180, 140 |
| `chaos --scale 0.01 --meters --protocol mixed`, seed 9303 | 17 faults, 10 of them checked for P7 | Not run |
| Slowest safety cut beside an operator's 300,000 daily rules in the depot, 100,000 starts in 30 s, or 16 changing totals | 0.44, 0.25 and 0.20 s | Not run |

At a load average of 196, those three cases took up to 3.0, 9.8 and 2.6 s on an earlier commit. P6 needs spare CPU, as P4 does.

**Not checked independently:** the second path and so P7, partitions between servers, OCPP 2.0.1, a CSMS, wrong clocks of stations
and stores, moves of OCPP chargers, apply delays, daily windows, watts, and the lengths of pauses. A secured cap's status reads
`false` for a while after a takeover; the caps held all the same.

### Changed tests

| Change | As strict? |
|---|---|
| 2a70d66, vehicles plug in one after the other | Yes for the takeover. It avoids the stop on arrival above, which no test now covers. |
| 2a70d66, a wait before the cut-off | Yes. It leaves out a move while the stored ceiling is still high, which costs the destination more current. |
| `TestCutOffChargerCountsWhereItWasUntilItHasDrained/move` | Stricter for P1: the destination must fall to 8 to 12 A, where f5d0639 required it to keep 32 A. Removal and rephasing are still exact. |
| `chaos` clients fail over between api nodes | Yes. Latency still counts from the scheduled time, and P7 is an added check. It leaves out `wait=enforced` writes, so P7 is not shown for chaos's deepest safety cuts. |
| The 1 s allowance in `test/simulation/history.go` | Weaker, but only in schedules that freeze a controller's clock, where it extends every excess and gap. 10,000 schedules also pass without it. |
| 3d0234c, a cut is timed from the fence | Yes for prompt chargers. It would excuse a late fence to a slow one, for one apply delay. |
| 7dbe37a, slow OCPP chargers | Yes for native ones. OCPP stations with 30 s leases get 5 s of delay instead of 14 s, which no lease of 30 s can survive. |

## The check of site nodes and the event loops

A model that wrote none of the product listed the promises of the manual, and checked them with three scripts in `test/cases/scripts`. They use only public interfaces,
and ran on loopback on a shared machine, at load averages of 70 to 130. Each script also requires its checks to fail on a record with a planted error.

| Script | Promises | Faults |
|---|---|---|
| `sites-faults-against-charger-samples` | Ratings, enforced and scheduled caps, the offline limits one lease into an outage, current for arrivals, the depot's condition, native chargers' energy | 14 depots of 8 native and 4 OCPP chargers, each with its own: cut, one-way and flapping uplinks, a pause, crashes and SIGTERM online and offline, removing and adding `site_node`, spare processes. With `stores`, also 42 s without a majority |
| `ocpp-queued-transactions-through-faults` | Each OCPP session is listed once, with its exact energy | 48 chargers of its own on both versions, which queue and repeat messages, while sites, gateways, controllers and stores die |
| `api-acknowledged-writes-through-kills` | Each acknowledged write reads back and is audited once. `If-Match` and keys hold across single and bulk requests | 18 writers with single, split, pipelined, chunked and bulk requests, 30 kills and pauses, and optionally an upgrade |

No run exceeded a rating, an enforced cap or an offline limit, lost an acknowledged rule, or doubled energy. The scripts found these:

| Finding | Outcome |
|---|---|
| A spare site that connected during an outage kept the store's session from the depot's owner, so no cap reached the depot after the link had returned | Fixed |
| While a spare ran, a healthy depot read `no_owner` | Fixed |
| After `site_node` was removed, the running site kept its chargers from the central gateways, and they fell to their fallbacks | Fixed |
| The audit entries of a data directory from e053406b were missing | Fixed |
| While an OCPP charger's queue drained, sessions with the same tag or none were merged across a departure | Fixed. One merge in 428 sessions remains, and is not traced |
| A native connector's first session is missing from the depot's energy if it is never reported | A known fault |

Uncommitted scripts compared the event loops with e053406b. The api gave the same status, headers and body in 176 cases of paths, headers, bodies and framing.
In 48 cases of WebSocket framing, the gateway differed only in how it closes, and now answers a malformed close frame of one byte with 1000 instead of 1002.
`ocpp-rpc`, as charger and as CSMS, exchanged messages of up to 900 kB, compressed, fragmented between pings, and with either side not reading for a while.

The first runs failed for three reasons of their own, and the scripts were corrected:

- Sessions of 30 kWh in 20 s. The store rightly takes such a register for another meter's.
- The simulated OCPP charger queues no transactions, so it cannot show whether an outage loses energy. That is why the second script has its own chargers.
- Those chargers ignore their limits. One that ends a transaction at 0 A passes for paused, and its next session continues the last. They now have a fallback of 6 A.

The first script allows a stop of 4 s, since P8 permits one while OCPP chargers settle below a new safety cap.
The second gives each vehicle its own tag, or the stop reason `EVDisconnected`, except at a third of its chargers.

**Not checked:** the new meter kinds, paced moves of depots, totals, plans and restores at a site, a stolen site, wrong clocks, a CSMS under faults, TLS on the api's loop, the limit of 4 MiB
of unsent output, and more than 170 chargers. The samples show limits in force about every 30 ms, so they miss a shorter excess, and a grant that was sent but never applied.

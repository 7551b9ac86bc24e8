# Reviews of changes to tests and checkers

A `Check-change:` trailer marks a commit that changes what a test or checker accepts. This file has the reviews of those commits since the
release cd1c64c, and of those without a trailer that edit a checker or replace lines of a test. Each review was by a model that wrote none of them.
It judged by the diff whether a limit, wait, workload, seed, expected value or exemption is looser, whether the old check was wrong, and whether the new one is as strict.

## The commits after 757f0eda up to 12e1b272

This is an independent review, run by a model. It read every replaced or deleted line of a test, checker, script or seed list, and compared each new script with the tester's original. All those that have one are equal.
It read only some of the added tests, and ran no sweep, end-to-end test or case script of these commits. [The recorded check](recorded-check.md#on-the-final-code) has its runs.
Another model, which did not write them, found the reviewer's own 00272a61 and 461e7011 sound. The first adds a required condition before the same recovery, and the second is stricter.

### Looser than their reasons

| Commit | What it changes | Verdict |
|---|---|---|
| 7ea211c7 | The test of a former owner's late demand sends a late vehicle in the same report. No trailer. | **Dropped a case**: the vehicle's `gap` hid a missing one for the demand. Each is now sent alone, and both pass. |
| c228ed5d | A rule's save no longer overtakes an event that was logged before it. A new test requires that a replay lacks a late `rule.enforced`, as a follower did. | The new order is right. But **the omission has no `gap`**, and the manual was narrowed without a known fault. 418a1bc9 did the same to the order of a depot's events, which those of totals can overtake. 4f8b0f44 lists both. |

### Accepted

| Commit | What it changes | Verdict |
|---|---|---|
| f9ee1239 | Two end-to-end tests with a restore no longer run in parallel. | Their limits and waits are the same, and both assume a restore within a lease. The lost load had shown [a slow restore](bugs/restore-waits-for-serial-fsyncs.md), which edd555d6 shortens. No test bounds its duration. |
| 418a1bc9 | A `gap` no longer lists the end of a session that the successor logs. | The old value repeated an event, and new tests cover both outcomes. The changes of conditions, caps and risks in the 5 s of a takeover now get no `gap`, like those of a time without an owner. |
| 18ca77b6 | The end-to-end tests wait for the site's report before they cut its uplink. | The earlier figure of 64 A was a true bound, and 60 A is still required. These tests no longer cut an uplink before the OCPP chargers' setup is reported. |
| 8f034c51 | An urgent flush gets a wider window instead of none. | The old test required the fault. A new one bounds the window on both sides. |
| 7fe16aa0 | Three stops in a restore are expected failures again. A sweep with tolerated violations is skipped instead of passing. | The safety checks and the bound of 40 in a million are the same. The commit also adds conditions to P2, P4, P5 and the billing promise, which other pages had stated. |
| 2bf5521c | The expected failure of a lower offline limit becomes a test, and one with a silent charger takes its place. No trailer. | The test requires exact fallbacks after 5 s, instead of their sum after a minute. The rest has a row. |
| 2649d027, 8a362579, 59400a63, c6c4685b, 12e1b272 | 13 new seeds are checked only for safety. | They are new finds, and none had to pass before. Their assignment to listed faults was not traced again. |

These are sound:

- **Stricter:** 2ce40777, and the commits that move a case to `fixed_bugs.txt`.
- **Adapt a fixture or a mutation:** b635bef0, 4ed5874b, ae1b5036, 368552ca and 29cc7847.

## The commits after 6f3fe611 up to 757f0eda

This is an independent review, run by a model. It read every replaced or deleted line of a test, checker, seed list or scenario, and the changes of the known faults, promises and limits.
It compared each new script with the tester's original, and ran three originals, and the old test of a short OCPP lease, on the new code.
It ran no sweep, catalog of mutations, end-to-end test or race detector, and read only some of the added tests. The scripts that equal their originals were not run.
The recorded check passed with seed 9104 at 3862a24c, without `--latency`, and did not need the narrowed exemption.
A first run of that seed is void, because the machine's disk filled and the record lost lines. It had ten grants without their `Status`, and two `incomplete` sessions that ended seconds before that; those two were not traced.
Nobody has reviewed its own commits, "Restore two workloads, and narrow an exemption whose fault was fixed" and "List the lost sessions of an unregistered tag as a known fault".

### Looser than their reasons

| Commit | What it changes | Verdict |
|---|---|---|
| 50ece928 | The case of a replugged van registers its tag. No trailer. | **The fault remains in part.** The original reads `unknown` with 0 Wh, and the manual had narrowed its rule to registered vehicles. The reason, a shared tag, is real. The rest now has an expected failure and a row in the known faults. |
| 90d498aa | The case of a batch before a failover accepts 504 for that batch. | The 504 is a documented cost of the fix. But waiting for it **moved the leader's death** from within the burst to 5.5 s after its start. The case now waits 1.5 s for the response. Its cut takes 0.13 s, or 0.56 s with `degraded`, and 6.1 s before the fix. |
| 776b3b34 | The expected failure of a short OCPP lease becomes a test with another setup and assertion. | The old test still fails 3 of 200 schedules. Two are increases in transit, so its assertion was wrong. Seed 98 is the listed fault of a slow neighbour. The new test fails without the fix, at seed 317. But it **dropped a workload**, the charging neighbours and the shorter settle times. That runs again with prompt neighbours, and passed 1,500 schedules. |
| 473e4480, 0a2d2dda | The first removes the row of an unmarked copy of a billing message. The second exempts that fault in the recorded check. | **The exemption outlived the fix**, so it would have hidden a regression. It now requires a reconnect of the charger. That part of the fault remains, and has a row again, without a directed test. |
| 90d498aa | The row of a second gateway's failure is removed. | The new test is stricter. But **the fault remains for firmware without frequent probes**, such as that of the recorded check, which still exempts it. It has a row again. |

### Accepted

| Commit | What it changes | Verdict |
|---|---|---|
| 57c9e9a2 | Three rows of stops in an unconfirmed restore move to the manual, and their expected failures become tests that require the stop. | No behaviour has changed. The stops follow from the accepted cost that nothing rises before the confirmation. The safety checks are the same. The stop in a held depot keeps a row. |
| 0fef8583 | The promise of the offline limit refers to that page's limits, and to an OCPP charger's trust. | The page already had these conditions. Other sentences of that commit also state existing behaviour, such as the pacing before a 503. |
| 4a84171f | P1 assumes of site nodes only that their clocks are within 1%. | A physical assumption, in place of wider ones. |
| 20d1a3c4, 36e7b55b | The exemption at a step back applies to one reading, with a bound from the oracle. For an owner that was frozen, it counts all earlier grants. | Narrower than before, and independent of the ledger. It does not limit those grants to the time of the freeze. |
| 1af016f1 | The quirk schedules with lease overloads check all properties, but not that a vehicle charges at the end. | Stricter, since that check was off too. |
| 00ed759a | Scenarios lose needless cuts. One arrival starts after 1.04 s instead of 20 ms, and another waits instead of starting and stopping. | Both wait for a slow charger's cut, which is an accepted cost. A new scenario keeps the case of the ceiling's slack. Two expected failures keep the remaining parts. |
| 1f5f51a4 | Two cases have a round trip of 1.4 s instead of 0.93 and 1.2 s. No trailer. | Harder workloads. The original with 0.93 s passes too. Before the fix, that case now fails in its setup, so it no longer isolates its bug. |
| 25b82b43 | Four expected failures become tests. That of a restored offline start now sets the flags of a restore. No trailer. | The old setup had no restore. The others keep their values, with more inputs. Rotated phases need the station to report its rotations, as the old test did. |
| 4faaa701, a357b46d | A scheduled cap may be overtaken only if its start is sent ahead. The state's harness accepts edits that keep their rules, and unknown deletions in a complete update. | The lease's bound is now required, with two mutations more for daily and wide caps. The harness follows the protocol. |
| 0a2d2dda | The recorded check counts a slow neighbour at its exposure, leaves out the rules that fill an uplink, and expects no history for a daily cap. | These apply only to the new load. The 63 planted errors are caught. |
| 5dce4ebb, 2be57be5 | A moved charger must have been listed by its site. Late events are inside a `gap`, and a corrected clock gives one. | The values are exact. The recorded check's exemption for a depot's `gap` is unchanged, and still requires no change of the owner. |
| 8b7b07a3, 00ed759a, 3a210959 | Six new seeds are checked only for safety. | They are new finds, and none had to pass before. Their assignment to listed faults was not traced again. |

These are sound:

- **Stricter, or restore a check:** 50d3f6e7, fa97ccd2, 29ea6c45, 91824af9, 30aeb624, 5ad754ff and 6fa58ab1.
- **Correct an expected value that was the bug:** a8068afc, in both checkers.
- **Adapt a fixture or a mutation:** 65ff8a2b, f7819af6, 31cfaf47 and b7a41164.
- **Change only the journal:** 6fc11bff.

## The commits after 518ea461 up to 6f3fe611, and three earlier ones

This is an independent review, run by a model. It read the changes of checks in the eight commits with a trailer, in 62733ad3, 876932fe and 83837695, and in those that `list-check-changes` lists.
It ran 15 mutations, among them the four of admission and all that 560c3764, f19fd237 and 73bc074f changed. Each is caught, but that of a reported expiry only at seed 3,381.
It ran no case script, end-to-end test, sweep or race detector, and did not read the tests and the recorded check that 83837695 adds.
Nobody has reviewed its own commit, "Restore two workloads and two bounds that tests had dropped". Those checks pass, so their loss hid no fault.

### The simulation

| Commit | What it changes | Verdict |
|---|---|---|
| 5eec6ec2 | From a step back of the store's clock until the owner's confirmation of it, the ledger's sum may rise to its reserved current at each update. | Accepted. The old check was wrong: seed 843010012 raises the sum in the step of that confirmation. P1 and the check of each grant are unchanged, and the mutation of a grant that undoes a step is caught at seed 29 with and without the exemption. **It is wider than its reason**, since it also applies to updates that set no clock back, and takes the reserved current from the ledger that it checks. In 300 random schedules it raised the bound in 4 steps, and none needed that. |
| d60cb305 | The oracle asks an owner for no enforcement while a confirmation has overtaken its updates. | Accepted. Only the new schedules with slow sessions reach that state, and `confirmDepots` waits likewise. An early confirmation between that wait and the snapshot is not simulated. 500 of those schedules also pass without the exemption. They do not check P8. |
| 7b8bd7d9 | The sequence of a step back after a start gets another workload. No trailer. | **Dropped a workload**, the takeover within 100 ms. The new one catches the mutation, which the old one misses in 50 schedules. Both now run, and the old one passes 300. |
| 7b8bd7d9 | Mutations are built without inlining, and their control run uses the running binary. | Sound. |
| 560c3764, f19fd237, 73bc074f | Mutations follow changed code, or get directed sequences. One is renamed from S14 to S18. | Sound. Each must still violate P1, P3 or P5. |
| 83837695 | Exemptions for takeovers from sites. | They left with [that feature](site-takeover.md). |
| 83837695 | Behind a blocked stop, the offline targets may admit an assumed vehicle last. No trailer. | Accepted as a recorded fault, not as a correction: a real vehicle there can be displaced. It has an expected failure and a row in the known faults. |
| 83837695 | Two site sequences are replaced, and a mutation of D10 removes two clauses instead of one. | Accepted. Each old sequence passes 100 schedules. No mutation shows that either clause is needed alone. |
| 83837695 | The energy schedules have earlier faults, a takeover under a lease overload must pass, and no fallback may use that overload. | Stricter. |

### Other tests

| Commit | What it changes | Verdict |
|---|---|---|
| 666b0847 | The test of a moving CPU loss has 50% instead of 60%, and allows one handover a minute instead of six. | **Changed a workload.** With 60% it fails its new limit, with 7 handovers in 3 minutes. That workload now runs again under its old limit, and passes. |
| 666b0847 | A spare follower's lag is bounded by bytes instead of 10 s, and a batch of records waits 1 s instead of 5 s. | Accepted as changes of the design. Both bounds are still asserted, the first with a small value instead of the default of 1 GiB. |
| 1c5362b8 | The tests of the shares model utilization. | The new model is needed. **Two bounds were weaker**, which the trailer omits: nothing limited how many depots the controller loses, and the tolerance of its return was 2 instead of 1. Both are restored. |
| c5cc9351 | After an outage of all controllers, an absent one expires after up to 3 s instead of 50 ms. | Accepted as a change of the design. Tests bound that period on both sides, and require the usual timeout after it. |
| a3ba502b | A case waits for at least 115 A instead of exactly 175 A. | Accepted. The load still exceeds the rating, by 15 A or more instead of 75 A, and the limit is still 1 s. The trailer's 6.5 s without the fix were not measured again. |
| e0709676, 9a42f4e7 | A van that stopped at 75% of its need is unknown, and a van is measured before it is deferred. | Sound. The old values were the bugs. The new ones are exact, and a van that stopped near its need must still be ready. The deleted expected failure is a test that must pass. |
| d60cb305 | The tests of deferred updates read the root circuit's cap. | Sound. The values are unchanged. |
| 62733ad3 | A message on whose id the CSMS keeps failing is delivered instead of rejected. | Sound. The rejection is still required if each id fails. The cost, a copy with another id, has an expected failure and a row in the known faults. |
| 876932fe | A fixture takes its depot as a parameter. | Loosens nothing. |
| 83837695 | Below 8 cores, the nodes of the end-to-end tests have no race detector. No trailer. | Weaker on such machines, and unchanged on larger ones. |
| 83837695 | Two dashboard tests wait for their rule's first report. A case no longer runs with `--control`, and a failure file of `TestRandomHistories` is deleted. | Accepted. The history is empty before that report, the case now runs by default, and rapid rejects that file as no longer valid. |
| 451a7c95 | A known fault of a grid meter gets a narrower workload. | Stricter. A taper beside a load at the observed maximum must now pass. |
| 26c47234 | A slow link of the consensus simulation keeps the order of its entries. No trailer. | Accepted. Other links still reorder them. |
| 6e02868e, 4e30efd6, eeb46450 | Tests of the heap's headroom and of batching follow new tuning. The headroom may take 12 s to reach its maximum. | Accepted. None is a fault test. |

These loosen nothing:

- **Adapt a fixture or add checks:** 0f14ef3a, 9c44e0e0, e45efd9d, d61a4cd3, 68ee962e, 497769af, 119b52e5, d3217dde, 0ff7fe7d, 229d0694, eb85b526, 348aa3b8, a16375ed, 89de28c0, f0cb7dd8 and 126c9f31.
- **Cancel each other:** 56dc4350 and 77947a9a.
- **Move cases to the fixed ones:** aca56ac1, cb0f54c3 and 351f15be.

No seed has left `test/simulation/testdata` since 518ea461.

## The commits after 83837695 up to caee05f2

This review was run by a model. It read each change of a check, and compared each new script with the tester's original.
It ran 34 mutations, among them all whose text or schedule these commits changed, and each is caught within 4,000 schedules.
It ran no sweep, chaos run or new record, and of the scripts only the two changed ones.
Nobody has reviewed its own repairs: the commits "Restore three checks that fixes had weakened" and "Plant an early expiry in the recorded check". They pass, so no loosening hid a fault.

### The heavy tests of be02ae7b

| Change | Verdict |
|---|---|
| The congested zones and the billing benchmark run alone, on the normal binary. | Accepted. Their flags, limits and assertions are unchanged. **No test runs those loads with the race detector any more**, or beside other tests. |
| Two added tests run smaller loads with the detector. | Sound. With a race planted in the store, both fail and print its report, also that of a killed store. Without it, both pass. They are skipped below 8 cores. That of the zones does not require a refused write, so nothing shows that it reaches the congestion. |
| The load generator has at most 16 dials to an endpoint in progress. The trailer omits this. | **A milder workload.** [The stall](bugs/zones-relay-stalls.md) was the test bed's, but `bench` and `chaos` no longer send an api node thousands of handshakes at once. |
| 53bc6749, without a trailer, runs one test for three cores instead of one for each. | Accepted. No limit changes, but the nodes meet less contention by accident. |

### The simulation

| Commit | What it changes | Verdict |
|---|---|---|
| 27c307a2 | A silent site no longer excuses every pause under its total, but only what it held. An enforced total outlasts a new schedule. | Stricter. The amount comes from the store, and is bounded only from the outage on. |
| 27c307a2 | A depot with a site keeps the budget that its plan defers. | Sound. `totals.md` said so before. |
| 7e2c4dc0 | A ranked vehicle's pause needs a past budget that leaves it no room. | Stricter. The oracle still takes the store's division as it is. |
| 9bd670f9 | Two exemptions of sites are narrower, and a known fault covers only limits in watts. | Stricter. The other units must now pass, and three seeds are added. |
| 9bd670f9 | The mutation of the temporary guard must violate P4. That of D2 gets a new sequence. | Sound. Their edits are the same, and both are caught. |
| 88c8c4fe | A mutation gets a second edit. The trailer omits this. | **Lost coverage.** With the first edit alone, its sequence and the tests of `gateway/core/ocpp` passed. `TestUnknownLimitExplainsOnlySamplesOfZero` now fails with it. |
| c452f1c8, without a trailer | A new sequence updates the exposures before it reads them. | Sound. It adds no wait, and both of its mutations are caught. |
| ef48ff1e, without a trailer | Half of the slow grid meters get arrivals before each reading instead of random events. | Needed. The mutation of the rule for a fall survived 40,000 schedules before it, and seed 25 catches it now. |
| 9714df22 | It deletes the takeover's tests, 15 mutations, 6 seeds and a chaos step. | Sound. Each needs the feature, and the seeds need its actions. The other chaos steps moved, `TestSiteMeterSchedules` keeps sites with meters, and `TestKeyAndFallbackSurviveRebootAndRestartButNotReplacement` covers the simulator's state file. `site-death` now allows expiries in any depot, which is the cost of the removal. |

### The other changes

| Commit | What it changes | Verdict | Repair |
|---|---|---|---|
| b3883a5b | The property test of the facts' queue appends at version 5. The trailer omits this. | **It no longer ran the version of a new cluster.** | It draws either version. |
| b3883a5b | The flood test applies the leader's decision. The archive's script lets the control leader change. | Sound. The assertions stand, and the script fails on b90c7a6e. | |
| 9783c65f | Beside a vacant connector, a measurement may be a lower bound or not. | **Too wide.** Its trailer says that the sum is exact. | The test requires that. |
| ee03b1aa | The recorded check takes expiries out of the order of versions, and compares them with `end_time`. | Needed, but **no test ran the new clause.** Nothing checks that each expiry has an event, or its order among the saves of its rule. | A planted error expires a rule early. |
| 79a1d5b2 | The base load at a grid meter must fall within 75 s instead of 45 s. | **A looser limit**, accepted: the old one needed the subtraction that understated the load. Each step is now checked, and `meters.md` has the cost. | |
| 6b5eed17 | The chargers of a grid meter's test send their current too. | **An easier workload**, accepted: power alone proves less now, as `meters.md` and `upgrading.md` say. Chargers without a current run only in the simulation, and for safety alone. | |
| 53bc6749, without a trailer | An OpenADR script waits up to 20 s for the report instead of two polls. | Sound. Reports have their own loop, and the script fails on b90c7a6e. | |
| e9bbc145, without a trailer | The test of a release's data attests its sites before it resumes. | Accepted, since a copied lock file is another lock. So it does not show that a released site closes its own delegation. | |
| 4ae38425 | A test removes the deadline header. | Sound. The key alone must stop the copy, as before. | |
| 88c8c4fe, 2b8af454, da3ef2df and f6b703e1 | They expect the right answer instead of a bug. | Sound. The two tests that left `openadr_test.go` are in `report_test.go`. | |
| 594c950d | A holder declares a message that fills the budget. | Sound. A smaller one no longer blocks, which a new test requires. | |

These loosen nothing:

- **Follow a version, a signature, a message or a fixture:** a511a190, 50b65612, 50200237, 00808375, 7ebb5528, bf4ff3f2, 1d9ae25f, 2f80ffb6, cb5d6231, a9b16ac6 and 48dc183e.
- **Require more:** 39b6d3a4, 6715854e, 2670e356, e6d67518 and 18b4e923.
- **Adapt a mutation:** 15872c13 and fc096bf8.
- **Pin new failures:** fbe6c8a8 and ab41634e.

## The commits after 00621583 up to d9cfe9ab, and the previous review's repairs

This review is model-made. It read each change of a check, and every exemption of the recorded check. It ran the checker and its planted errors on the stored record, and the unit tests of energy and events.
The new tests of b2c27212 and 26762204 fail with those fixes taken out. It made no new record, and ran no sweep, mutation or script.
Nobody has reviewed its own repairs: c4bfd944, 34045260 and d9cfe9ab.

### The exemptions of the recorded check

The last runs passed only after four of these had been added or widened. [Its page](../docs/recorded-check.md#exemptions) now says which other errors each would hide.

| Commit | Exemption | Verdict | Action |
|---|---|---|---|
| 226c20a1 | A gateway fails within 7.5 s of another's repair | **A fault of P7 that was not listed.** The first gateway is healthy again, so only one is down. The row that it cited was about two that fail together, and named no stop. The exemption also covers all of the second fault, and an expiry. | It has its own row and an expected failure. The width stays, since no record of such a run was kept. |
| 1a645455 | A duplicate whose reply did not reach the outbox | **A fault.** The accepted cost is a reply that is lost, and this gateway had it. The previous review accepted it because the outbox cannot tell the two apart. That explains why it is hard to fix, and does not make it an exception. | It has a row, without a directed test. `billing.md` links to it. |
| 1a645455 | A native session that its charger never reported | **A fault.** It is no accepted cost, and no defect of firmware: the protocol asks for only one ended session, although the owner takes 7. The stored record loses or shortens 15 of 453 sessions so. | It has a row, without a directed test. |
| 1a645455 | A duplicate after the end of a CSMS connection | An accepted cost, but it did not require the mark that `billing.md` promises. | It does now. All 35 in the stored record have it, and a planted error removes them. |
| 226c20a1, 087a35e6 and b6e67fa0 | A site's upload just before a restore | An accepted cost: those are writes after the archive. But one second can then hold a whole outage, which `backup.md` did not say. The checker does not see the upload, and accepts 5 s instead of 1 s. | `backup.md` says it. A repeated plug event now also needs the restore's `gap` before it. The width for sessions stays. |
| 087a35e6 | A probe overtakes a failing message | A fault, listed with an expected failure. The exemption needs only one error, where the product needs seven, or three missing replies. | `billing.md` no longer promises the order without it. |
| b6e67fa0 | A `gap` of one depot within 15 s of a fault | A listed fault. **Much wider than its reason:** it needs no change of the owner, and covers about 70% of the stored record. It excuses no missing event. | A planted error shows that it fails outside those times. The width stays. |

### The other changes

| Commit | What it changes | Verdict |
|---|---|---|
| cdc136f1 | `TestNewOwnerRepeatsNoEvent` repeats an applied report instead of a new one. | Sound. The old input asserted the silent loss, and a new test has it. The expected failure of the energy must now pass. The random test starts each session at 0 Wh and reports each end, so it lacks the ambiguous cases. |
| cdc136f1 | `events.md` promised order only for one charger, rule or vehicle, instead of a depot. The trailer omits this. | **A narrowed promise.** The page promises a depot's order again, and the known fault has the reordering. No check compares the order within a depot. |
| 16627049, without a trailer | One in eight of a site's chargers lists no steps, instead of one in four. | Accepted: a takeover needs most chargers to list them, and central depots keep their share. The offline limit is checked in more cases. The stored record has no takeover, so CI does not run that clause. |
| 5cdc604b, without a trailer | The test store dates its commands by the test's clock. | Sound. The product now compares those dates. |
| e025be6b | The depots get 600 A instead of 400 A for 12 OCPP chargers instead of 8. | Sound. Neither rating binds, and all else accepts less. |
| 180b5739 | The setup makes each simulated charger show its register. | It was added after a failure, but starts no session and changes no check. The 15 Wh that it avoids are the fault of unreported sessions above. |
| 788affae | It narrows two exemptions of the takeover schedules. | Sound. It left the package comment outdated, which is corrected. |
| a8fd9447 | Eleven seeds must be safe. | Sound, but they are checked for safety alone. |
| f9ad2268 | The allowance for a silent site applies to every recent set of rules. | Sound. The cache of tried sets omitted the totals, so the verdict depended on their order. The allowance still compares no amounts, so it accepts any pause under a total that is shared with a silent site. |
| 26762204, without a trailer | Seed 417700140, which once exceeded a cap, left the fixed seeds. | **Lost coverage.** It was in no other list. It passes, and d9cfe9ab runs it again. |
| 3ed292cc and f24cc10e | The untraced seeds of sites are assigned to known faults, of which three are new and four are widened. | They loosen no check, and the seeds must still be safe. The review did not trace them again. 410207715 passes without a known fix, and is listed so. |
| bbbb05e1, 8b66b059, 780b6cf3, b2c27212 and 27af5916 | They add schedules, tests, fixed seeds, an expected failure and a mutation. | They loosen nothing. |

`simulator.md` now states two gaps: the oracle withdraws `secured` at every restore, so no sweep could find the bug of 1bb94bbf, and P8 is checked only in part after a takeover from a site.

### The product

It read cdc136f1, 5cdc604b, 3a0ee3c5, 780b6cf3, b2c27212, 27af5916 and 26762204 for lost or doubled data, exceeded caps and nondeterminism, and found no new case beyond these remarks. It reproduced none of them.

- An energy report whose epoch is over 64 owners old is applied again if it is repeated, which adds its base loads twice. Its sessions are not doubled.
- The store now keeps a key for the normal state of each connector, and does not delete it with the charger.
- The minute before a probe compares the store's date with the gateway's wall clock. A gateway that is behind probes later by that error, and one that is ahead can probe after seven errors, as before.

It suspected that b2c27212 brings back the wait of 69eb51bb for a charger with a fallback. That commit's test also passes with a fallback of 12 A.
26762204 changes only when a renewal is due, and each grant is still checked against the offline limit.

## The commits after 3bca2ea9 up to 00621583, and the previous review's repairs

This review is model-made. It read every change of the simulation, the simulated chargers, chaos and the case scripts, each replaced line of an end-to-end test, and the checks of the recorded check but not its recorder.
It ran the three scripts of a01b5e7a and the takeover schedules, and no mutation, chaos run or benchmark. Nobody has reviewed its own repairs.

### Faults that it found

| Fault | How | State |
|---|---|---|
| **One report could block a site's spool.** After a backward correction of the store's clock, a report from before it was deferred for the length of the correction, and all later energy and events with it. Since 10cc5125, no restart cleared it. | By reading | Fixed by e35d5540, with a test that failed before |

It read these changes of the product for lost data, exceeded caps, races and nondeterminism, and found nothing else: the store's history jobs, slabs and key filters, the takeover from a site,
the idle registers, the frame limit and prefetching, the controllers' shares, and the safety fixes.

### Looser than needed, and repaired

| Commit | What it loosened | Repair |
|---|---|---|
| a01b5e7a Check sites, queued OCPP transactions and writes through faults from outside | The check of sites began and ended with a session at each charger. That avoided two faults of the energy records, and stayed when they were fixed. A shared tag needed a flag that no list gave. A thread that raised could leave a script passing without its faults. | All three are gone, and the scripts pass. Without the first session, one run lacked 15 Wh: a simulated charger shows no register before its first vehicle id. The setup now gives it one without a session. |
| f816810f Simulate takeovers from site nodes that still run | P8 was unchecked throughout a takeover. A deposed site's raises were unchecked if any depot had a meter. | P8 applies unless a charger is held for the site or an offline limit binds, and the second needs a meter in that depot. 9,000 schedules passed. |
| 1d44caea, 47fc432f and 48fbda97 | They list twelve seeds that no test ran. | 4cc880dc fixes one. The others must now be safe, and still have no directed test. |

### Accepted, with a reservation

| Commit | What it loosens | Verdict |
|---|---|---|
| f816810f | In a takeover, `secured` may be withdrawn, and a total's share counts as a silent site's. | The first is a listed fault. The second lasts for the whole takeover, although its reason ends once no charger is held. |
| 1bb94bbf Keep a secured cap through a restore, without a trailer | Restored records now have unknown steps, so the oracle lets `secured` be withdrawn until their chargers have answered, and no longer only until the confirmation. | It is a listed fault. Only two sequences check a secured cap through a restore. |
| 80cf09e6 Model an assumed OCPP vehicle as the last in its priority | A real vehicle behind an unanswered stop may come last too. | Sound, since the gateway cannot tell. A vacant charger may no longer displace anyone. Random schedules still accept an unused share with OCPP 2.0.1; only the directed test of f9fb251f forbids it. |
| f2f2fa07 Keep a silent connection open until another replaces it, without a trailer | Simulated native chargers resume a silent connection. | The protocol recommends that, and the reference has it. **The recovery of a starved gateway so holds only for such firmware**, as its journal entry says. The deterministic simulation resumes no connection. |
| 89383bee Build the end-to-end nodes without the race detector on few cores | Below 8 cores, no test looks for races in whole nodes. | No limit changes, and the detector's cost is not the product's. A larger machine must still run them. |
| a65ed177, and 5dc4eb40 without a trailer | Each makes one mutation remove two clauses. | The clauses mask each other, so no check is lost. The first clause of each has no mutation of its own. |
| a01b5e7a | A stop of up to 4 s passes at any time. | Its reason covers only the time after a new safety cap. |
| 1a645455 Check all features together against a record of their clients | A duplicate is excused if it was its connection's last call, or if a restore lies between the two. | Wider than the reasons: the first does not require the outbox's mark, and the second covers deliveries from long before the archive's end. Its firmware cannot be taken over from a site. |

These are sound:

| Commit | Why |
|---|---|
| 5d648c45 | A device discards a grant of an epoch that it has left, and the oracle forgets that epoch at a reboot. |
| 10db01c9 | The two checks contradicted each other. The new bound by the rating is that of S17. |
| f9fb251f | The expected failure keeps OCPP 1.6, and the same sequence must pass with 2.0.1. A test also has firmware that always says `Available`. |
| f9fc3815, without a trailer | A charger processes the end of its lease, at its true time, before it reads. So it hides no expiry, only a silence that the starved simulator had caused. |
| d35bb377, without a trailer | The two tests are about the dashboard's messages, and the history says that it has no report yet. |
| fb880574, ecf6f3a0, efa341f3, d5414248, 302183c6, 1ba7ec39 and aaa891f1 | They require more, or make a fault take effect before the test goes on. |

No mutation was removed, and no seed has left `test/simulation/testdata`.

### Promises and limits since b90c7a6e

| Change | Verdict |
|---|---|
| `limits.md` is reworded. `promises.md` adds the takeover from a site, and its time to P7's exception. | It narrows nothing. |
| A takeover drops a site's unsent events, and the energy of native sessions without an id. | No accepted cost. It is a known fault, and the energy has an expected failure. |
| `billing.md` allows a duplicate if the gateway could not record the reply. | Within the accepted cost of a lost reply, since the outbox cannot tell the two apart. |

## The commits after 7d2601f5 up to 3bca2ea9, and c4247c4c and b7d4a493

This review is model-made. It read the changes of the simulation, the verifier, chaos and the outage benchmark, and every replaced line of a test outside the benchmarks.
It ran no chaos, script or benchmark, and of the mutations only those that it added, by hand. Its own repairs (fb880574, ecf6f3a0 and efa341f3) accept less than before, and nobody has reviewed them.

### Faults that it found

| Fault | How | State |
|---|---|---|
| **A site exceeded a secured cap.** When its link returned, a cap that it had started itself became a scheduled one again, and the interval between plans held back its horizon. | Seed 500433, in 1,500 new schedules of `TestSiteSchedules` | Fixed by efa341f3, and pinned. 4,000 further schedules passed. |
| **Chargers without trust rose into a lease overload**, to 32 A of 24 A, at each end of the increase interval. | b657b3e3 ran `TestLeaseOverloadQuirkSchedules` for safety alone. The base load filled its cap, so in most schedules no vehicle charged, and it passed without the clause that it was for. | fb880574 fixes the steady state, with a test and two mutations. The first grant after a takeover or a reconnect can still do it, which is a known fault with an expected failure. |

### Looser than needed, and repaired

With the narrower exemptions, 2,700 schedules with sites or a lease overload passed.

| Commit | What it loosened | Repair |
|---|---|---|
| cfd98405 Catch every mutation of the site rules with a directed sequence | P8 accepted any pause under any total while any site was silent, also in that site's own depot. | The silent site must be another depot's, under the same total. The amounts are still not compared. |
| a99406d4 Simulate site nodes | A closure made the caps of all depots pending. An edit of an OCPP model let `secured` be withdrawn in any schedule with sites. | The first covers the closed depot, unless one is renamed, and the second only a site's charger. |
| a99406d4 | `secured` may be withdrawn after a closure. That is no accepted cost, and occurs in 98 of 200 directed schedules. | It is a known fault with an expected failure. |
| f6d987a8 Plan with a meter's measured power | A stopped meter ended a story's protection in all depots. | It ends only in the meter's. The reason is sound, and the general check of P8 still runs. |
| b657b3e3 Let OCPP chargers use a meter where an overload may last a lease | The offline schedules checked only safety, which the trailer omits. | They check everything, and 500 pass. The trailer's own exemption is sound: it covers only a rating, and bounds the time, the size and what outlasts the leases. |
| 1bdc49f4 Give vehicles steady currents in their taper and before an outage | The planner's outage test moved from 01:00 to 23:00, and from half the missing energy to any less. The trailer omits this. | The move hid nothing: from 01:00 both sides now miss 0 kWh. The test requires that, and 90% at 23:00, where it has 83%. |

### Accepted, with a reservation

| Commit | What it loosens | Verdict |
|---|---|---|
| e71bbc3b Keep a late answer from pausing a vehicle in the test of a restored meter | The reading leaves 22 A instead of 18 A, and the test checks the sum instead of three limits. | The old test was wrong. Its steps gave 6, 6 and 6 A in three runs with prompt chargers, and paused a neighbour, as in CI, in both runs with one answer late by 80 or 150 ms. P8 allows that for a rating. No test on real processes now cuts to exactly the minimums there. |
| 1bdc49f4 | The references take steady currents and ceilings from the plan, in every depot of a schedule with offline limits. | The planner's property test forbids a ceiling without an offline limit or at a site, and one that pauses. The two deleted tests were of the removed objective. |
| a99406d4 | `secured` may be withdrawn after 2 s without a confirmation. Convergence may take two more waits at a wrong gateway, which the trailer omits. | Both concern only schedules with sites. No schedule of 3,000 needed the first, so it may be removable. |
| cfd98405 | An offline arrival has no deadline while any station's stop is unanswered. An overdraw at a site ends `secured` before the store knows. | The first is a pinned known fault, but wider than it. The second is the accepted cost of a charger that ignores its limits. |
| ef452427 Let the simulation know that an offline site misses a clock correction | A cap with an end is unchecked from its start on. | An accepted cost, but it needs only the time near that end. |
| 0b8a7e29 and 7a05ca10 | `bench offline --sites` waits 85 s instead of 25 s at its end, and counts no OCPP stop within 15 s of an arrival. b10627c5 keeps arrivals 30 s from departures. | Each wait was added after a failure. They add up documented timers, but cover a vehicle that is assumed for 20 s after the link returns. The known fault and `sites.md` now say that, and the latter has the wait of 41 s that the workload avoids. |
| b10627c5 and 5b70317d, without a trailer | Stops and waits miss no target under a limit without room for all minimums. Utilization is of what the present vehicles could draw, instead of their current before the outage. | Sound: the old divisor counted vehicles that had left, and the verifier still checks P8 there. The waits of those rows have no bound. |
| 7a05ca10 | `fallback_raises` skips sites. | Sound, since the budget is of another kind of fallback. Nothing bounds how often a site's charger writes its own. |
| 0c5bbb68 Date the end of a site's cuts sooner | The first and last second of a site's exceeded interval are not compared. | It follows from the site's dates. An excess under 2 s is so not compared at all. |
| 58292e42 Test site nodes under faults | For P8, offline limits are caps from 9 s into any fault. After a majority's loss, a site's OCPP chargers are unchecked. | Right for a fault that cuts the uplink, and wider for the others. |
| 702b2b0d Refuse exports beyond a circuit's generation | A script declares its export. A slow meter gets its period to converge. | Sound, and a test requires the refusal. |

These loosen nothing:

- **Require more:** c4247c4c, b7d4a493, 531e729e, 211a9105, d8683f62 and b61fa00c.
- **Move or replace a test with its code:** the api's shedding, the datagrams to unreachable chargers, the order of a takeover and the compression. 067a8890 replaces the test of a saturated receiver by those of the scheduler.
- **Wait for a page's field:** e053406b.
- The other commits without a trailer adapt fixtures and mutations, or add cases. No mutation was removed, and no seed has left `test/simulation/testdata`.

### Promises and limits since e053406b

| Change | Verdict |
|---|---|
| With `meter_period_seconds` or `max_overload_seconds`, a cut may come that much later. | Within the accepted cost, which bounds the overload's size until the cut. Both are off by default. |
| Very large bodies of safety writes wait for each other for up to 8 s. | It narrows P6, and is now a known fault. |
| `sites.md` lists as accepted costs that a restart offline loses energy and events, and that an offline site has no readings. | Neither is one. Both are now known faults, without a test. |
| Under "Faults that are not traced", three seeds with sites leave a total exceeded beside a charger that ignores its limits or is uncontrolled. In one it reads `enforced`. | They are listed, but have no directed test. Neither has the OCPP lease that ends at an offline site. |
| Bulk requests, lists and waiting requests have limits. | The client gets an error. |

### Single sign-on

The code was read against `sign-on.md`, the source of its library and the reviewer's knowledge of OpenID Connect Core. Issuer, audience, expiry, algorithms and nonce now have tests against a mock provider.
`state`, PKCE, the redirects and the mapping of groups were right by reading. 53387a48 fixes three faults, each of which first failed its test:
another client's ID token was accepted if this client was among its audiences, discovered endpoints needed no TLS, and unavailable keys gave 401 instead of 502.

Two points remain. A posted ID token has no nonce to check, so it signs on until it expires. And the store compares only the role of a person's second group, so a
sign-on that races with the replacement of that group's token can get its former depots.

## The commits after d0925c94 up to 7d2601f5

This review is model-made. It read the changes of the checkers, mutations, scripts and seed lists, and every replaced line of a test. Of the 23 commits with a trailer, none hides an exceeded cap
as far as the experiments below show. It ran no sweep and no script, and of the mutations only three. Its timings are from a shared machine.

### Looser than needed, and repaired

| Commit | What it loosened | Repair |
|---|---|---|
| 5c94299a Order the api's handshakes like the gateway's | It dropped the case of a handshake after the listener's close, which the trailer omits. **That hid a regression:** a connection that an api node had accepted before its shutdown waited 4 s, and then failed. | `Queue.StopPacing` admits it at once, and the case is restored. The other deleted test is replaced in package `handshake`. |
| d12beaaf Let surviving owners witness what a restore has lost | `TestRestoreWithAWitnessRenewsMostOCPPChargers` tolerated five violations of any property in 40 schedules, also of P1. | It tolerates only the known fault's property and symptom, and passes. |
| 34f71725 Let the other roles outvote one wrong source of time | The test of an admin's decision no longer had a dispute, so no test corrected a running store's clock during one. The trailer omits this. | The test of the dispute now ends it by a correction. |
| 6173ad17 Follow the OCPP specification in four more places | The request that sets `ClockCtrlr` became a malformed one, so no test refused a well-formed one. | `TestSetVariablesIsFilteredByVariable` has that case. The rest of the commit follows OCPP, and is sound. |

### Accepted, with a reservation

| Commit | What it loosens | Verdict |
|---|---|---|
| 4a935db2 Keep heartbeats and lone messages from waiting on a lossy link | With zones, the cap history's dates may be wrong by a round trip for each fault, up to 0.5 s. | The lag is real, and `zones.md` states it. The tolerance is wider than its reason: only a change of leader lags, by half a round trip, and in one direction. It was not narrowed, since that needs long chaos runs. |
| 34f71725 | After a reboot from wrong clocks, a later cap may be active until the dispute ends. | It was required to be active before, so this is no looser. But the trailer's "no cap starts early" is not asserted there. That assertion passed 7 of 7 runs. It was not added, since by the code it needs an api node or gateway to report its clock in time. |
| 7398aa5e Drop a mutation of S19 that another clause masks | Removes a mutation. | It was never caught, so no check is lost. The reconciler's tests pass with it too: `followReleasedSteps` is untested, and redundant only by reasoning. |
| 4966f914 Repeat no OCPP fallback that exceeds an offline limit after a takeover | A mutation removes two clauses instead of one. | The new clause masks the old one, so the old one has no mutation of its own. The new one has a pinned seed. |
| ce37e1fc Adapt to OCPP models that take other profiles | A model with two periods holds 10 A instead of 16 A before a step. The expected failure for two stack levels has another case. | The first is sound: it held 20 A, and `ocpp.md` states the early step. The second trades one P1 fault for another that was safe before. That is listed and pinned, but that it is rarer is reasoned, not measured. |
| 92f1438b Make the test of congested zones independent of the workload's cuts | No test on real processes bounds a safety cut on congested links any more. The network changed from 70 ms and 4% to 120 ms and 2%, which the trailer omits. | It hides no fault. In one run of 40 s each, the slowest of 63 cuts took 517 ms on the former network, and of 44 cuts 695 ms on the new one. A simulated link bounds each safety write. |
| 4acf3a74, e6de5e6f: plans in the simulation and the verifier | P4 and P8 take ranks and ceilings from the owner. A new plan restarts the time to converge, twice at most. Schedules with departures run no stories. Under a total, P8 excuses any ranked vehicle without a fallback or floor. | The design counts a plan as operator rules, and the checkers compute fallbacks, floors and equal shares themselves. A wrong ranking is invisible to both, and only the nights judge it. The excuse under a total is wider than the design, and documented. 3,750 new schedules passed. |
| 99bcd91b Keep the order through an edit | The offline fallbacks are not judged if a plan has changed within their two minutes. | Sound, by the same rule. It skipped 58 of 546 checks in 2,000 schedules. Without it, 2 of 12,000 schedules fail; in the one that was traced, the plan had changed 1 s earlier. It also skips the comparison with the offline limit, which each raise still gets. |

### Sound

| Commit | What it changes | Why it is sound |
|---|---|---|
| d12beaaf | The simulated admin resets the devices that the review names before it attests. P8's exemption is narrower. | An attestation states just that. With the former admin, 4,000 edit schedules violate none of P1, P3 and P5. Both cases without a witness are expected failures. |
| a737c51d Make room for the step that a silent untrusted clock may miss | A mutation moves to a directed sequence. Three sequences save their cap 35 s later, which the trailer omits. | The mutation is caught by seed 2. With the former order, each sequence passes 10,000 schedules. |
| 475c85a7, 40c6affd: offline limits in the simulation and the verifier | Below an offline limit, a fallback may differ from the configured one, and an idle charger may hold more than its target. | That is the feature. Vehicles' targets stay exact, S19 has new checks by the true fallbacks, and each exemption needs an offline limit. |
| 27958287 Report OCPP connectors and sessions | A connector without a transaction demands its minimum, instead of its maximum or nothing. | It is admitted last, so it yields to a vehicle. `TestDoubtfulDemandGetsOnlySpareCurrent` requires that. |
| 9d29133b Hold no limit for a follower that a majority outvotes | A diverged follower holds no limit. | The majority's state is intact, and the tests still require the hold for a leader. |
| 6f39ce1f Raise the cluster version only at cluster finalize | Deletes the test of the automatic rise. | A rollback needs that change, and the finalization has its own tests. |
| cb12150e Give gateways short-lived certificates for OCPP chargers | A revoked gateway is refused after 48 h instead of at once. A store's directory may hold the gateway CA's key, which the trailer omits. | The design asks for certificates that outlast a day without the store. The native case stays an expected failure. |
| a74ffc48 Throttle only the writes that have caused a lag | A utility write must cause the lag for which it is throttled. | P6 requires it, and an expected failure became a test that must pass. |
| 5dc76db8 Keep chargers unless another gateway does better | A gateway keeps its chargers if the owner is dead or only late. The flood's test is deleted with its subject. | Shedding is still required if a live owner is unreachable. `TestHandshakeDoesNotWaitForAnEarlierFloodFromItsHost` has the same flood, and must pass. |
| d1041a36 Report a total as saved while only an owner's report is missing | `saved` instead of `blocked`. | Neither claims enforcement, and a new test keeps `blocked` for a blocker. |
| 7a6508ae Count a negative meter reading as no load | -0.5 A is accepted. | An export is a valid reading, and a new test requires that it frees no more than 0 A. |

### Without a trailer

| Commit | What it changes | Verdict |
|---|---|---|
| f4a034c8 | The test of risks sets its departure after the arrival. | Accepted. In the former order, `vehicle.at_risk` comes once, as `not_plugged`, and not again when the reason changes. The manual promises no second event, but no test on real processes has that order now. |
| f7901216, e8cb8f55 | One load script has 15,000 depots instead of 400. Another must pass with one core instead of three. | Stricter. The journal says that the former size passed before the fix. |
| 480383c5, 54ab7712, 504a984a | Expected values of the forecast's capacity, of standby shares and of the handshake rate. | Each follows the behaviour that its commit changes. None is a promise. |
| cc36c6c7, 279a187c | `--window` is exempt from the test of dropped values. Three tests skip unexported fields. | Sound. The flag appends each value, and those fields are in no file format. |

These loosen nothing:

- **Require more:** d87196fc, 39822aaf and 931b3679.
- **Adapt a fixture, a text or a mutation:** d0a14d6e, 699abf6c, 9d755b53, f115be41, 7f19e023, dbc69312, d838ddbc, 4eb5ef2c, 40662653, 455394ce, f73ab6e2, 7fa64bbe, 8f20dfb9, 17e06fbd, cd89724e, f3eab49a, 9778201f, e2818472, 43c3a265 and 7d2601f5.
- **Pin new failures:** 0560a878.

The repairs are c4247c4c and b7d4a493. They only require more, and no second model has reviewed them.
No seed has left `test/simulation/testdata`. Seed 7199 of `TestPlanOfflineSchedules` violated P4 at f3eab49a, with 6 A instead of 12 A under a total. It passes at 0429a875, and was not traced.

## The commits after 935a1abd up to d0925c94

An independent review read the changes of the three checkers, the mutations, the scripts and the seed lists, every replaced line of the other tests except the rewritten
OCPP tests of billing and drivers, and the names of all deleted tests. It did not run the mutations or a sweep.

### Loosened without need, and repaired

| Commit | What it loosened | Repair |
|---|---|---|
| b0f304c6 Send OCPP billing through the outbox | It deleted the tests of O11 in an outage, whose subject remains while the CSMS and the outbox are both down. Run again, they showed four regressions. An earlier session's queued stop ended the stops of the present one. An assumed transaction ended on silence. An obeyed stop was followed by a `Reset`. A 1.6 start without an answer got no remote stop. | 2ba07014 restores four tests. 3a1635e8 fixes the first two regressions, and lists the others as known faults. |
| e640d91f Archive the log, and make a restore fail closed | A restore now replays the old logs, so five tests no longer lost the write whose loss they check. | 1fe755b9 and fb6cbe57 let them lose the logs. |
| e640d91f | The checks of S15 took the unconfirmed restore from the state under test. One held depot excused paused vehicles in all depots. | 71533bc2. The narrower checks pass 12,000 schedules of each of the default, edit and total kinds. |
| e640d91f | P8 is exempt until an incomplete restore is confirmed. "Lifts no cap" needs that, but it had no known fault and no failing test. | 71533bc2 adds a sequence. It fails in 174 of 200 schedules, and in 0 of 300 after a complete restore. |
| 6b4b70ff Replace the failing seeds | The sweep tolerated an unnoticed overdraw as a cautious status. Four sequences accepted any message with "vehicle". | 71533bc2 |
| b57b27d1 Rejoin after a gap | The expected failure of a memory snapshot became a passing test with a longer gap, of 1.1 or 11 s. The original case still loses a write. | fc8ad5e2 keeps that case as an expected failure. |
| cc5ee15c Carry a steady clock | It deleted the random faults with wrong wall clocks together with the transfer. | 2ba07014 |

`TestRestoreRaisesNothingAndTrustsNoTokenUntilItIsConfirmed` no longer loses its derating either. It stays as the test of a complete restore's tokens;
the simulation loses a derating, and `TestRestoreWithoutLogsRaisesNoLimitAndRevivesNoCredential` a reading and a revocation.

### Looser, and required by the design

| Commit | What it loosens | Verdict |
|---|---|---|
| 6b4b70ff | 125 seeds need not fail, and a sweep tolerates 20 violations in 500,000. | Accepted. All 125 are still checked for safety. Five sequences were run without their stated cause, in eight variants, and none failed in 600 schedules; the author did so for five. The limit of 20 is looser than it reads: the base was 11, and 60% of the restores that lose writes now fall under the exemption above. |
| ab533e4e | The scenarios use one fixed jitter, so chargers renew together. | Accepted. Every line is still compared, and the simulation draws its jitter. |
| 4b9dcd3b Let firmware declare its capabilities | Eight seeds need not pass. A stop on arrival is exempt for every fourth device. | Accepted. All eight had passed by timing alone, and four fail again with their recorded symptoms. The causes of 3515003871 and 3536034057 have no directed test; two attempts at the second failed in 0 of 600 schedules. The exemption is a known fault. |
| e640d91f | The tests of merged reports, three mutations and `recovery-removed-depot-is-not-unreported` are deleted. | Accepted. The tests and mutations of held depots cover lost readings, overdraws, replacements, moves and revocations. A lost addition with its removal is no longer covered, and is a known fault of P1. |
| 7f982dd1 Require evidence | The ceilings of a restore may explain the unconfirmed part of an excess, and a lost grant counts as a limit. | Accepted, and stricter overall: no ceiling proves an excess now. |
| fca24882, 5ea57a20 Overload bound and observed maximum | Fixtures state 100%, and both references model the bound. No trailer. | Sound. The old limits stay under test, and new tests and two mutations cover the default. The verifier checks the bound only by convergence, and after a restore the simulation takes the observed maximum from the store. |
| 13566b01 Confirm rewiring | Harnesses confirm by themselves. No trailer. | Sound. The audit computes its own list, and other tests require the refusal. |
| b0f304c6 | The tests of copies, barriers and drivers' tags are deleted, and the scripts' chargers get a `resume_id_tag`. Backups hold id tags. | Accepted. Package `csms` checks loss, order and duplicates, and `resume_tag_test.go` that no driver's tag is sent. |
| 182ec510, fca24882, b0f304c6 | Expected failures become assumptions: a corrupt majority, a load past its maximum, and firmware that hides its state. | Accepted. Each has a test of its safe default. |
| 1205616e, d1ade666, 75959f1e, 7d992f16 | An evicted key with a new call time is a new call. Omitted fields are kept instead of refused. Status without a quorum needs a signed token. | Accepted |
| 9628d5c2 | `parent` and `reason` accept null. No trailer. | Sound. Every other field still refuses it. |
| e0872c2c | The restored histories of cd1c64c are compared with its answers before the restore. | Accepted. They are still that release's answers, compared exactly. |
| 397c0863 Count an isolation as evidence | An isolated charger need not answer before its depot is released. | Sound. Only an isolation that the store accepted after the restore counts, and the sums are still checked. |
| 9a8c1c91, e5a17f58 | Thirteen earlier scripts join the project, twelve with changed setups. | Sound. A comparison with the originals shows no changed pass condition. Five now use DC chargers and two state an overload bound of 100%, so they do not cover those defaults. |
| 1d612c66 | New tests of the record store run fewer entries and crash images. No trailer. | Accepted. They were added after 935a1abd, and a flag raises the number of images. |
| d389e216 Confirm no loss of a high reading | In one sequence, the simulated admin declines a rename that loses a high reading. It had shown P1 in 2 of 3,000 schedules. | Sound. The store cannot match a circuit without chargers to its new id, and refuses the edit unless it is confirmed. The admin confirmed it, and the oracle still counted the reading. Only that refusal is declined, so a silent loss still fails. No schedule checks the state after a confirmed loss. |
| d0925c94 | Three new seeds in `safe_seeds.txt` need only keep P1, P3 and P5, without a panic. No trailer. | Accepted as open faults: none left a stricter list, and `known-faults.md` has all three. Only 731001037 has a directed expected failure. 5400004665 and 5400003651 still need one, since no test now shows their faults, and the second is not traced. |

These loosen nothing:

- **Stricter:** c21a34a5 (it removes three exemptions, and both deleted mutations were of deleted code), 9739f51e, ed4e894b, ffa6f17c, 3b2d8da7, 7f78ca70, 8d70e57e, 98436dbf, 133f5da0, 34bdc222, 57d25c3e, 5baefd5e, 24eca97a, 1ac24566 and 2aa31629.
- **Follow changed code, or correct a wrong check:** 038b8de3, 55d2198b, 68c2411a, 302b9c77, f5d48812, 86ee6816, 7404ad75, 94812107, 1c20fe14 and 59103971. So does 14e2f4c1, whose test of a reset still fails without its guard.
- da2bdfda expects P1 from three mutations, which is the property that their sequence reports. Their edits are unchanged.
- **Only add tests, seeds or an expected failure:** 29298d5f, d748c0b2, 5570c733, 941729ae and 6431d5b9.
- 4c1b1984 reverts 6d8c8d51.

### Promises

Six narrowings were no accepted cost and no known fault, and now have a row: the leases and held depots after an incomplete restore, a quick resume from
a memory snapshot, the hold after any divergence, a diverged leader's answers, a dispute of the clocks, and a vehicle without a `resume_id_tag`. The changes of `docs/limits.md` are retention limits and sizes.

## The commits after 14a6196 up to 9156cf1

The testers of the fixes made these reviews.

| Commit | What it changes | Verdict |
|---|---|---|
| 3c0bd8f List the resume in an outage on OCPP 1.6 as open again | A case that had to pass is an expected failure. | Accepted, but a step back. It is the cost of [billing no wrong driver](bugs/ocpp-failed-end-blocks-resume.md). |
| 6e4380f Salt the ticket secret by the revoked keys | A test of resumption waits for a directory. | Sound. A new test checks the time before it. |
| 551edbe Mark a stored ceiling in status as an upper bound | An expected failure becomes a test of the mark, and `limit_amps` stays too high. | Accepted. A client that ignores the mark gets the old answer. |
| eb4ff2f Let no OCPP sample of the same second hide an overdraw | A test's ended session is now idle. No trailer. | Sound. A new test covers a running one. |
| 8c45dda Suspect a draw that no earlier limit explains | A new test required a wrong answer after a silence. | Wrong. 37a56cc makes it an expected failure. |
| 87fd555 Repeat no step that does not lower an OCPP grant | It pins two seeds that pass at 4aef58f. No trailer. | These are wider exemptions. One has a known cause. The other first fails at 704f8b3, and is not traced. |
| d4cb5ea Add no connector's mean to the triggered sample of another | Two tests wait 6 s longer. | Looser, and accepted: the documented bound rose from 15 to 21 s, and the margin is still 1 s. |
| 398e4cb Extend a gap over unseen versions | A fixture's rule gets a version. | Sound. No assertion changed. |

These loosen nothing: 77fbe21, 300414c, 1b89041, b42916d, 165a696, 67956b8, afacc81, 704f8b3, 4514404, 7d20d41, 06f5e8e, a555af0, 2e6eb7c, 6b20a40, 19a1dee, 3431592, e8d0b5b, 022c8a1 and 6a562cd.
Another model read e08b5b1, which renames a test, and 77de0c3, which extends one. 276c0a3 reverts the code and tests of 4a1939f.

A last review read twelve older commits that this file had not named. Only 55d7991 loosens a check: `TestNoFlagDropsAValue` also exempts `dev`, `sim`, `bench`, `chaos` and `verify`.
That stays, because their last flag won at cd1c64c and they select no scope. The test now names them, instead of asking the product which commands are exempt.

The checker of the latest recorded load was written anew, and its review changed its input. It reports a lost rule write, an exceeded rating and an exceeded cap whose status is `enforced`.
It ignores an acknowledged topology write without an audit entry, and only warns of some false `enforced` intervals in the history.

## The commits after be465d4 up to bf59732

| Commit | What it loosens | Verdict | Repair |
|---|---|---|---|
| 97ad424 Pin the failures of 500,000 new schedules | It adds 21 expected failures. No trailer. | As another model found, it changes no existing check. Those are wider exemptions, and stay because open bugs must be pinned. | The two that exceeded a cap must pass since 8ba3c2a. |
| 72b0620 Add sequences for three mutations, and 26e42bc | Three unchanged mutations run on directed sequences. No trailer. | Sound. Each was caught within 25 seeds in the review's run. | |
| 968de43 Take no restored ceiling for a stored overdraw in the oracle | After a restore, a draw above `max_amps` counts only once the store has it. | Looser, and accepted: the oracle already waited for that without a restore. The wait **excuses a real fault** of about 5 s. All three mutations of the overdraw schedules are still caught. | That fault has an expected failure and a row in the README. |
| 0224209 Keep a vehicle's timers where no record has them | Two expected failures get firmware without `stopped_at`, and one a takeover. No trailer. | Sound. Both stops must now start a pause with current firmware. | |
| 9d2aae0 Fix false overdraws and wrong demands of OCPP chargers | A test's charger reports its backlog. An expected failure gets a charger without triggers, which the trailer omits. | Sound. The old charger denied its own backlog. One that rejects the trigger must now pass, and three other replies must not end the transaction. | |
| 05a10a0 Simulate the api node's wait before a repeated edit | A repeated edit waits for the former owners' reports. | Sound. The api node waits for the same writes and as long since b0d1f8d. One mutation was caught by 4 of 6,000 seeds instead of 6. | 26e42bc gives it a sequence, and pins a report that comes after the wait. |
| 6995f33 Close the holes in the status barrier and in skipping aligned samples | Two tests of a resume get one more status. A third drops a wrong clock, and gets one more sample, which the trailer omits. | The fix of a wrong bill needs these, but it **lost coverage.** Without that sample, the busy station is not resumed. | f6a6102 pins both inputs of the third test, and 82a33e4 the resume in an outage. |
| 22f0387 Follow an unseen drain in the oracle while lost edits are repeated | A faulty charger whose drain ended unseen takes its new wires, also between repeated edits. | Sound. That exemption applied at all other times, and still ends once the store knows of the fault. | |

These loosen nothing:

- **Require more:** 791c73f, 8ba3c2a and d8c3e22. The nine seeds that a1dc4fa moves must pass, and are not called fixed.
- **Replace expected failures by tests that must pass:** 36838a2, 50785c8, 4579dd7 and 3ef0406, whose adapted mutation is still caught.
- **Change only fixtures or comments:** 9ebd968, b120f46, d69ecab, 0338d40 and 6a211fa.
- **Pin new failures:** 827fb27, f3b8ddb, 023c35e, 2330a7b, 16ff228, b0a4e81, 32738d7, 37f826a and bf59732.

No seed or script has left the lists, and `.ci/run` is unchanged.

### The checker of the recorded load

Its author narrowed it after tracing its alarms. The review checked six records again with 14 of those changes undone, and traced samples of the mismatches.

| Change | Verdict |
|---|---|
| Before a restore's confirmation, a limit may rise within what its vehicle may still draw. | **Hid a real fault:** an OCPP limit rose 210 times in 2.7 s. A new check then found [that alternation](bugs/unconfirmed-ocpp-limit-alternates.md) on metered circuits without a restore. With the fix of 3ef0406, a run with 49 faults and 7 restores passes the old check and the new one. |
| A repeated key may get another version after a restore. | Sound. The restored backup was older than that key. This and the next change made a failed run pass. |
| Before the confirmation, a fallback may return to its value at the restore. | Looser than the promise. Its one case was 1 A lower for 26 ms. |
| Samples that a known bug delayed may be missing. | Needless since 9d2aae0, and undone. |
| The others: lost edits and history, revoked recovery tokens, warnings of the CSMS's errors, and dry runs beside other changes. | No sampled mismatch was a fault. |

A pass also ignores the "advisory" checks of stops, expiries, targets and explanations, and so says nothing of those promises. Their sampled mismatches showed no lost write
and no exceeded cap that read `enforced`. Not all were traced. Three are small faults:

- A scheduled total over `acknowledged` OCPP chargers can lose `secured` at its next division.
- After a takeover or restore, status gives a silent charger's stored ceiling as its limit.
- A vehicle that was stopped before a confirmation can wait for its minimum pause again after it.

37f826a pins the first two. The last run also had a restart within a minimum pause while a controller stalled, and a total's dry run that missed a stop. Neither is traced.

## 637b290, aa298fa, 5a08a49, d2429ff and be465d4

None loosens a limit, wait or checker. aa298fa runs an unchanged mutation on a directed sequence instead of random schedules, which is sound. Two others pin 12 new seeds.

## 7141eed

It undoes a fix that let a cap be exceeded, and turns that fix's test into an expected failure. The review approved it, and saw its new test fail without it.

## cd98e79, and the commits after 2853373 up to 5705c50

| Commit | What it loosens | Verdict | Repair |
|---|---|---|---|
| fc2d491 Let no grant raise a native charger under a pending cap | `granted_limit` accepts a lower limit under `forbids_increase`. An expected failure now uses old firmware. | Needed, but **too wide:** any limit up to the previous one passed. The old input must now pass. | 4762bab accepts only the limit that the charger would have kept. |
| 2c2feb5 Run the store's cluster tests one at a time | The clusters no longer compete within one process. | Sound. No test's fault, limit or assertion changes, and that contention was no intended load. Its cause was unknown, and so could have been in the product. | cf25c62 traces it, and 91d3f30 fixes the product's part. |
| 4a8c9c9 Keep the confirmation test's session alive through a slow write | One test's controller timeout is 1 h instead of 1 s. | Sound. The test checks the order of confirmations, and others check the timeout. | cf25c62 undoes it as needless. |
| cf25c62 Explain the stalls of the store's tests, and repeat a refused call | A call is repeated until it gives a message. | Sound. The assertion on that message's size is outside the loop. | |
| c91ea7a Pin a lost repeated revocation and two early increases | Nothing that existed. | One new symptom tolerated any early increase, and not only one that is early by the outage. | All three scripts must now pass. |
| daaeb4e Measure a slow charger again as soon as it recovers | An expected failure gets firmware that does not announce its recovery. No trailer. | Sound. The old input must now pass. | |
| cc636a4 Report steps by the clock that takes them | A scenario's explanation names one rule instead of two. No trailer. | Sound. The omitted rule's panel carries 10 A of 11 A, so the old answer was wrong. | |
| d6ec3d1 List all active rules of a depot again, up to 4 MiB | The test of omitted rules gets long reasons. | Sound, as another model found. Its assertions stand, and short rules must now all be listed. | |
| 3812824 Store a cap's ceilings before reporting it as enforced | Two expected failures get one more fault each. No trailer. | Sound. Both old inputs must now pass. | |
| 58d1e60 Grant an OCPP charger each step that it has taken, and 5d2d094 | A test of status may now pass by the new grant, without its own fix. No trailer. | Accepted. Its earlier assertions stand, and a native charger's test checks the same status. | |
| d652ce1 Test the dashboard's history on a cluster with one store | One store instead of several. No trailer. | Sound. It tests a page and injects no fault of a store, and the gap at an election is a right answer. No assertion changes. | |
| a223469 Round a total's shares alike in a dry run and a write, and 95bef3e | Two open seeds miss their faults by timing. | Sound. Both still run and must pass, and neither is called fixed. | |
| 1c0f00e Start a minimum pause for an expiry after a lost stop | A test injects three late statuses instead of delaying the link by 40 s. No trailer. | Sound. The assertion stands, and the old input still passed in the review's run. | |
| 1a7d940 Adapt two mutations to the end of readings after a step back | One mutation removes two defences, and so is easier to catch. Another runs on a sequence. | Sound. Without the first defence alone, `TestReadingIsStaleWhileTheClockStandsStill` failed in the review's run. The second has a new mutation. | |
| ae34519 Resume no transaction while a change of vehicles may be queued | A test waits 6 s instead of 3 s for a resume. No trailer. | Looser, and accepted. The fix of a wrong bill delays that resume by 3 s. | |
| cf70f67 Finish the CPU-bound checks before CI starts clusters | A test's charger settles for 60 s instead of 20 s. No trailer. | Sound. The test checks the wording of that state, and no deadline. | |

These loosen nothing:

- **Require more:** cd98e79, 9a22751 with 47016f5, 00d59de, 4870c80, 996ce10, d2f9e35, 75577db, the oracle of 95bef3e, and dbd44db, which checks the length and the revision of the one field that it exempts.
- **Replace expected failures by tests that must pass:** 28c4146, db02f75, 35ad57b and c68021d. The 11 seeds that 90d73c9 moves must pass too.
- **Change only fixtures, ports or the text of a mutation:** 699e5f7, c8a7529 and 429f084.

### The four new limits

| Limit | The documents of cd1c64c | Verdict |
|---|---|---|
| Routine writes get 429 while a controller lags | 429 is backpressure, but "no tier's writes make a higher tier's get 429". | **Breaks that promise** by the code: a lag that operators cause can get utility writes refused. Runs on real processes have since shown it. It is [pinned and listed](bugs/operator-lag-refuses-utility-write.md). |
| 10,000 `active_rules` | The status has them, without a limit. | **Lower than the fix needed.** d6ec3d1 gives all up to 4 MiB. [Larger lists](bugs/rules-block-depot-status.md) are still cut, and the response says so. |
| A number or a time has 100 characters | No length. | Sound. No documented form needs that many. The error for a time did not name the limit; 31db68d does. |
| Each 2 KiB of an aliased text counts as a value | Aliases may add 1,000,000 values. | Not lower. The longest valid text has 1,024 bytes, and so counts once. |

`limits.md` had all four. The changelog lacked the last two, and has them now.

## The commits after 8bcf904 up to 2853373

The repairs are in the commit "Restore two dropped inputs, and narrow a refusal's exemption". They all pass, so no loosening hid a fault.

| Commit | What it loosens | Verdict | Repair |
|---|---|---|---|
| 9c8aef2 Undo two excuses after a restore that let a total be exceeded | Two assertions become expected failures, and the case with a base load of 19 A is dropped. No trailer. | The first is sound: their fixes are undone, and the README lists both bugs. The second **lost coverage** of a pause that the total needs. | `TestBaseLoadPausesVehiclesUnderATotalThatHeldInTheBackup` |
| 33cf0b4 Count a high reading in a total's status before its owner reports | An expected failure gets two readings of 20 A instead of one of 80 A. No trailer. | Sound, since one reading is fixed. But **the bug's original input no longer ran.** | `TestTotalIsNotEnforcedAfterAReadingThatAloneExceedsIt` |
| 2f63202 Refuse the late copy of a refused PUT once its target has changed | A keyed refusal may change the snapshot. | The fix needs that record. **Too wide:** the test ignored four fields, whatever they held. | It requires one record, and no displaced key. |
| 75f6ef2 Count a withdrawn share again once the readings outlast its settling | A test's meter stops at the edit instead of running on. | Sound. With a running meter the cap does hold. A new test covers that workload, and fails if a share counts 1 s too early. | |
| 498917a Count uncontrolled chargers at their maximum in the verifier's cap account | `history_invents_nothing` accepts an excess that rests on an uncontrolled charger's hardware maximum. | Sound. That is how such a charger must count, and `history_shows_excesses` now requires it. The topology and the workload select those chargers, not the product. | |
| 48a846a Measure a stalled export's heap once it has stalled | Takes the lowest of 21 measurements instead of the first. | Sound. The limit stands, and the export stays stalled throughout. One that retains 200 more bytes for each interval fails 5 of 5 runs. | |
| ef67140 Let billing messages overtake one on which only the CSMS's handler fails | An expected failure gets a failing start instead of a failing sample. No trailer. | Sound. The old input must now pass, in the same time. | |
| 0db00b4 Add a sequence for a grant that outlasts a stale reading | A mutation runs on a new sequence instead of the meter schedules. No trailer. | Sound. The mutation is the same, seed 105 catches it, and `TestSequences` runs that sequence on the unchanged code. | |
| 2edd4a5 Keep the revocations of the logs that a restore replaces | A test deletes the data directories before its restore. No trailer. | Sound. It would otherwise pass without the running nodes' reports. A new test keeps the directories. | |

These loosen nothing:

- **Replace expected failures by tests that must pass:** 62550c8 and 2853373.
- **Require more:** 47719dc, 5696bf5 and a9c6c5d.
- **Pin new failures:** e5c5bf6 and 6d02317.

## 47719dc Restore the checks that six commits had weakened

A model that did not write it read the diff of its tests, and found nothing looser. The scripts exit with 1 only for a late cut or an expiry, so the
symptom `lease expiries 0` implies the former one. A script may now be absent from `open_bugs.txt` only if it must pass. The default of
`load-controller-loss-under-load` is still one core, and the oracle only gains a check. The review did not run the load scripts.

## The commits after 16d1abb up to 8bcf904

The repairs are in the commit "Restore the checks that six commits had weakened".

| Commit | What it loosens | Verdict | Repair |
|---|---|---|---|
| f2d4baf Record which overload cases are fixed, and keep three pinned | Deletes the scripts of six fixed cases. No trailer. | **Lost coverage.** `load-failover-many-depots` was the only test of a fix. | All six are back, and `TestFixedBugs` requires them to pass. |
| f2d4baf | Two expected failures get heavier workloads, so that they still fail: one core for three controllers, and 720,000 rules instead of 360,000. | The limit of 1 s stands, but the former workloads no longer ran. The symptom also tolerated expired leases, which the README no longer lists for these cases. | The run with a core for each controller must pass, and all three symptoms require that no lease expires. 360,000 rules have no margin, and so are in neither list. |
| 3822703 Read a vacant connector before clearing its default profiles | Drops the check that a vacant connector with a foreign profile reaches its fallback. No trailer. | **Hid a real fault.** The old check gets 32 A instead of 6 A on both OCPP versions. The bug that the commit fixes was worse, and such a charger counts at its hardware maximum. | That check is an expected failure, with a row in the README. |
| 5c7a617 Let the oracle follow the high readings that a former owner reports | The oracle copies those readings from the store that it checks. | **Too wide.** A store that adds 100 A to each passed 1,000 meter schedules. | A copied value must be one that the oracle has recorded for that meter. Seed 622 now catches that store. |
| 132e4a3 Add sequences for the mutations that random schedules no longer caught | One mutation removes two statements instead of one, and so is easier to catch. Three others only get new schedules. No trailer. | **Weaker.** No test of `state` failed without `saved.IsStale = true`. | `TestReadingIsStaleWhileTheClockStandsStill` does. |
| a359d70 Raise no running vehicle by the cut of a lost increase | A scenario's vehicle asks for 8 A instead of 6 A. Two others expect a brief lower limit. No trailer. | **Changed a workload.** The old one dips to 6 A, for a time that depends on the cap's scope. No vehicle stops, and the dips are the recorded cost of a fix of P1. | The old workload is a Go test, and the dip is in the known faults. |
| ffdaece Clear level 0 only in a setup that earns trust, and keep its retry delay | A test's charger now earns trust. The trailer omits this. | Needed to reach the clear, but it dropped the case without trust, which still passes. | Both run. |
| 036f08b Withdraw a worst-case share when an edit raises the settle time | No edit lowers a rating in a deleted depot. A mutation follows its clause to the store. | Sound. No write could tell the product of that rating. Both seeds still run. | |
| 88b73e3 Read from the diverged leader itself in its known-bug test | Repeats the handover until the bug shows. | Sound. Any wrong read counts, and the test fails without one. | |
| 2cbb0f1 Tell a new controller of the leader's recent clock jumps | The sequences with a missed jump also clear the leader's log. No trailer. | Sound. The jump stays missed, and a new sequence excuses no reported one. | |
| a83d3db Deliver large stops whole, and the stop of a dropped start with its id | A test's stop has 600 realistic samples instead of 2,002 tiny ones. No trailer. | Sound. It is larger, and must now arrive whole after a reconnect. | |

These loosen nothing:

- **Replace expected failures by tests that must pass:** f011ab0, f7fe03f, efa38e1, 570f3e4 and 4e285f3.
- **Require more:** 81ed7b4, 6e432c2, a6a66be and b5b56f8.
- **Adapt a mutation or a fixture:** 3ef6688 and 29bfd53.
- **Pin new failures:** 58b0922, 19cc74b and c845cb7.

The seven mutations that these commits changed were run, and each is caught within 300 seeds. No seed has left `test/simulation/testdata`.
The restored scripts need an idle machine. Only `load-topology-rename-depot` was run, at a load average near 500 on 32 cores, and it failed with 2.1 s.
Their last valid results are [those of 4a07413](bugs/controller-overload.md).

### Promises and limits since cd1c64c

| Change | Verdict |
|---|---|
| P1 assumes S14. A charger with a second path gets heartbeats on request. `topology apply` takes 128 MiB instead of any size. | Corrections. `protocol.md`, `gateway.md` and `limits.md` said so at cd1c64c. |
| A safety cut can wait 0.8 s for a batch. Three kinds of write can exceed an api node's memory limits. | Weaker, and in the README's known issues. |
| Routine writes are throttled, a depot's status has 10,000 rules, a number has 100 characters, and long texts count as several YAML values. | New limits that are not in the known issues. Each is the cost of a fix, and the client gets an error or `omitted_rule_count`. |

## 426e36c, and the commits after 1bcfa85 up to 16d1abb

| Commit | What it loosens | Verdict | Repair |
|---|---|---|---|
| d81c5b1 Close the edit schedules' open bugs with the former owners' reports | The simulated admin waits for the former owners' reports before the confirmation. The trailer omits this. | **Excused a real fault.** Only the CLI waited, and `POST /v1/cluster/confirm` did not. Without the wait, 14 of seeds 1 to 8,000 exceed a cap; with it, none. | 16d1abb: the api node waits too. |
| d81c5b1 | The owner's check of an increase skips an OCPP charger that counts at its hardware maximum. | **Too wide.** That is right for the sums (S5), but it also skipped the charger's own cap and the unconfirmed restore (S15). | 16d1abb skips only the sums. |
| d81c5b1 | No report counts for up to 5 s while any depot is unreported. | Sound. An api node ignores only that depot. With the exemption narrowed likewise, 1 of 8,000 seeds fails (7336), by an answer that a real controller would delay until its next confirmation. | |
| 426e36c Stop moving a lower tier's rule to another id | Deletes a test. | Sound. It undoes the tested change too. | 1bcfa85 pins the bug. c83b085 fixes it, with new tests. |
| 1557dc5 Simulate each kind of edit before a takeover or a restore | The new schedules tolerate exceeded caps by pattern. In all schedules, a rule is no cap under ids that no topology has listed. | The patterns could hide other faults, but each had a pinned seed. The exemption is sound, since the product cannot know those ids. | 7043544, 1fb6cd8 and d81c5b1 remove all patterns. |
| 7043544 End no drain while a native charger measures current | A faulty charger that was unreachable or at 0 A moves with its slot. | Sound. No owner could see its draw, and every other one is now checked. | |
| 1fb6cd8 Fix the exceeded caps that the edit schedules found | A refused OCPP device no longer ignores its profiles. An uncontrolled one is placed by a repeated edit. Two scenarios confirm their restore. | Sound. Nothing can limit or count a refused device. `TestUnconfirmedRestoreRaisesNoWorstCaseShare` checks the time before the confirmation. | |
| 0382355 Let running nodes give a restored store what its backup lacks | A test no longer revokes its token before the restore. | Sound. It checks the same restrictions, and a new test requires 401 for a revoked token. | |
| bb60e64 Let the owner hold a retired device's current for a lost replacement | A store test asserts a flag instead of ceilings. No trailer. | Weaker by itself, since the hold moved to the controller without a test there. | 1fb6cd8 adds `TestRetiredDeviceFreesNoCurrentOfALostReplacement`. |
| 0a4d970 Keep an OCPP limit in force throughout the setup | Replaces two tests of the setup. Two open seeds pass by timing, and one gets another symptom. No trailer. | Sound. The clear is now required in every case, and all three seeds still run. | They pass since 1fb6cd8 and d81c5b1. |
| 1aec928 Put the charger of the CSMS's version test into a depot | The setup waits until the gateway has the depot's claim. No trailer. | Accepted, since f4eac4f must not dial the CSMS earlier. A charger that connects before the claim gets OCPP 1.6, and reconnects if the CSMS chooses 2.0.1. | None. No test requires that reconnect. |
| 227047a Qualify no model that lifts its limit offline or under a CSMS's profile | One wait for output becomes two. No trailer. | Sound. The second is for a new experiment. | |
| ca42c1b Let a recovery replace the old cluster at its first use | A write supersedes the old cluster, instead of the confirmation. | Sound. The confirmation is a write too, and a new test covers an unused recovery. | |
| eded528 Keep four promises that the documents or a test contradicted | A password file in a test has a whole hash. No trailer. | Sound. A new test requires the refusal of a partial one. | |
| 55de55f Give a charger whose setup a restore has lost no current of an uncontrolled one | The simulated gateway dials the CSMS again, so that seed 7712392141 passes. No trailer. | Sound. The real gateway does that. | |
| b13f97a Recover every removed depot and foreign slot at the upgrade | For data of f5d0639, the test expects the highest rating instead of the real 40 A. | Sound. It expected no circuit before. That release did not keep the rating, and the README says so. | |
| 74d7d6d Let the cap history claim only what was observed, where the rule applied | Two summaries may name one more charger, with any fields. | Sound. The old answer omitted it, and all else is compared as before. | |
| 4a07413 Keep the first session of the name test alive through a stall | One test's controller timeout is 1 h instead of 1 s. | Sound. Its session sends no heartbeats, and the timeout can no longer satisfy its last assertion. | |
| 43f4747 Pin the controller's known faults as expected failures | Two tests no longer assert the exact wrong result. | Sound. They now expect the failure of the right one. | |
| 16d1abb Fix four more exceeded caps of the edit schedules, and a drain that never ended | No edit changes a parent in a deleted depot, or adds a seventh charger. After repeated edits, a charger with a raised settle time moves once its drain has ended. | The first two are sound. The third is accepted, but wider than its reason: it also applies if the store knew that settle time during the drain. | None. The schedules without lost edits still check that drain. |

These loosen nothing:

- **Replace expected failures by tests that must pass:** 7cd251a, c83b085, d93c554, 769f720, 9d7334a, 39a64ac, 67dc220, 0830ff3, 2e49e5c, ecef228, 1c8059d, 890264b, 7f18afe and 89e19a8.
- **Require more, or the right answer instead of a bug:** 10bbe4c, c6b2ba8, f3811c4, e59c78c, 8f4cd60, d9213fa, d9d3437 and e9e8983.
- **Add mutations, or adapt them to changed code:** 70c920a, c9da509, e5395d1 and 35a5f22.
- **Change only fixtures:** f4eac4f, 2d00011, 78c68e7, e27b9f4, 8a12ee2, 0e36a8d, 5e70dff and eb89723.
- **Pin new failures:** 9eb98b5 and 6a43667.

Every seed that left a file in `test/simulation/testdata` since cd1c64c is in another one, and still runs.
The review did not run the mutations or the deleted scripts of `test/cases`.

## The earlier commits, up to 1bcfa85

Another model reviewed 31 commits: 22 with a trailer, which says "Review: pending", and 9 without. It found 28 sound, including those 9.
Three (4c42c96, 377b108 and f12dffa) dropped seven seeds that had stopped failing without a fix. 10bbe4c runs them again.
The later review read 58e4b1d, 1fff95b, 378cfd4 and 870f102 again, and agrees.

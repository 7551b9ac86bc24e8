# Why the fixes stopped converging

Between v0.3.0 and v0.4.0 we did little but fix bugs, in 471 commits, and independent tests by models then looked for faults in the fixes.
The number of new bugs stopped falling. Most of the lasting ones had one cause: the code inferred a fact that nobody had declared, and each fix added another inference.

## How we knew

v0.3.0 had 172 known bugs. Four successive phases of fixing and testing then found about 90, 46, 38 and 46 more. The tests differed between the phases, so these are not rates.
v0.4.0 still had 65 known faults in its README, more in the manual, 19 failing scripts and 125 failing seeds.

The table counts the [bug entries](bugs/README.md), which a model assigned to areas by their names. An entry can hold several bugs. OCPP has 102 of the 386.

| Area | Entries | With a case that a test of fixes found | With a regression |
|---|---|---|---|
| OCPP: stopping and resuming sessions | 25 | 14 | 4 |
| Allocation, status and vehicle timers | 29 | 12 | 7 |
| Backup and restore | 43 | 13 | 3 |
| OCPP: samples and demand | 21 | 6 | 1 |
| OCPP: profiles, trust and connections | 30 | 8 | 5 |
| Command line and files | 19 | 3 | 1 |
| Cap history and audit trail | 22 | 3 | 1 |
| Topology edits and draining | 30 | 4 | 3 |
| API and clients | 18 | 2 | 2 |
| Credentials | 25 | 2 | 1 |
| OCPP: billing and the CSMS | 26 | 2 | 0 |
| Totals | 20 | 1 | 1 |
| Store and failover | 28 | 1 | 1 |
| Clocks and scheduled caps | 18 | 0 | 1 |
| Overload and isolation | 17 | 0 | 1 |
| Dashboard | 9 | 0 | 0 |
| Tests and open faults | 6 | 0 | 0 |
| All | 386 | 71 | 32 |

The third column counts entries that name a case `fixesN-…`. There are 124 such cases, and not all are regressions: some show a fix that was incomplete, or an older bug.
The last column counts entries that say "regression", name a fix as their cause, or say that v0.3.0 passes. It is a lower bound, since most cases were never run on the earlier build.
In two batches that were classified, 5 of 17 and about 10 of 35 new bugs were regressions, so about 3 in 10.

The number of entries alone says little. The store, credentials, totals and overload have 90 entries, and tests of their fixes came back to 4.
OCPP's sessions, the restore, and status and timers have 97, and tests came back to 39. Each further fix drew a further test, which widens that gap.

The same code grew (lines without tests):

| Package | v0.3.0 | v0.4.0 |
|---|---|---|
| `gateway/core/ocpp` | 5,216 | 9,041 |
| `store/core/state` | 8,692 | 12,416 |
| `controller/core/reconciler` | 3,851 | 4,896 |
| `controller/core/allocator`, a pure function of declared inputs | 333 | 333, without a commit |

## The decisions behind the bugs

| Decision | What the code then had to infer | Example |
|---|---|---|
| A gateway has no disk, so billing messages wait in the charger during an outage of the CSMS | The charger's state, although its statuses queue behind those messages | [One failing message blocks all bills](bugs/ocpp-failing-message-blocks-billing.md) |
| The gateway resumes a paused transaction under the driver's id tag | That the vehicle is the same, which no OCPP call shows | [The wrong driver is billed](bugs/ocpp-wrong-driver.md) |
| A restore merges what the surviving nodes remember | What the backup lacks, separately for readings, bindings, trust, steps, drains and revocations | [Lost evidence](bugs/restore-loses-evidence.md), [a second restore](bugs/second-restore-undoes-revocation.md) |
| Status and history read `enforced` unless something reports otherwise | That silence means compliance | [An unproven draw](bugs/unproven-draw-reads-enforced.md), [stalled commits](bugs/history-hides-stalled-commits.md) |
| The leader's wall clock dates every entry | Whether that clock jumped, or the controller's stalled | [Exceeded caps](bugs/caps-under-wrong-clocks.md), [a withdrawn `secured`](bugs/takeover-withdraws-secured.md) |
| A controller keeps vehicles' timers in memory, and writes them behind | What its predecessor did last | [A stop that nobody stored](bugs/takeover-loses-unstored-pause.md) |
| Names serve as identities | Whether an edit is a rename, and so where a draining charger is wired | [One charger counts in every later depot](bugs/total-multiplies-draining-charger.md) |
| Clients and firmware declare no version | Which fields they know | [An old CLI drops a cap in watts](bugs/earlier-cli-drops-watts.md) |

In each of these, two situations that need opposite actions produce the same messages. A fix can then only move the error from one situation to the other, and the next test finds it there.

**The resume of a transaction.** Three fixes guessed from the timing of the CSMS's replies whether a change of vehicles could be waiting in the charger's queue.
The fourth [triggered a status as a barrier](bugs/ocpp-resume-between-fast-replies.md). Its test found [four more wrong drivers and a stranded vehicle](bugs/ocpp-status-barrier.md), and the next test [another wrong driver](bugs/ocpp-second-finishing.md).
After that fix, vehicles that v0.3.0 had resumed [waited for the end of an outage](bugs/ocpp-failed-end-blocks-resume.md). A fix for that worked, but left the store with the only copy of a bill, so we reverted it. A stalled link could still bill the wrong driver.

**A charger that ignores its limit.** A [lower `max_amps` freed its current](bugs/lower-max-amps-frees-overdrawn-current.md), so we counted its highest sample. Then [one wrong sample stopped a circuit](bugs/one-wrong-sample-stops-depot.md), so we required 3 s of samples.
Then [a cap read `enforced` during those 3 s](bugs/unproven-draw-reads-enforced.md), so we added a suspected draw, and corrected that twice. It was not stored without a proven overdraw, so a charger that went silent made the cap read `enforced` again.

## What we got wrong

- We took a passing case for a fixed bug. A script shows one ordering of events, and a new condition passes it while the ambiguity remains.
- We left faults open as unavoidable when that was true only under one of these decisions. Billing messages must wait in the charger only as long as no server has a disk for them.
- We kept every earlier behaviour. The calls of `IsVersionAtLeast` grew from 45 to 99, although every upgrade stopped the cluster.
- We pinned failing seeds, which depend on timing and not on a cause. A change of the resend delay from 100 to 101 ms broke 13 of the 125, and another seed for the jitter broke 112. So a seed that passed proved no fix.

## What held

The last sweep of 500,000 simulated schedules exceeded no cap, and the 135 mutations of safety rules were all caught. The grant protocol rests on declared facts: an epoch, an acknowledged sequence number and a stored ceiling.
Where one is missing, it assumes the highest possible current.

## Options

| Option | Assessment |
|---|---|
| Go on fixing case by case | The last phase found as many bugs as the second, and v0.4.0 was worse than v0.3.0 in at least five cases, such as that resume. |
| Document the faults as assumptions | It fits few. Of the 50 listed faults on lost data, exceeded caps and wrong answers, a model's triage found 3 physical assumptions and 8 conservative answers. It judged 27 fixable and 12 to need a redesign. |
| Store or require each missing fact, assume the worst without it, and delete the inference | Chosen. Those 50 faults fall into 12 groups by cause. The price is availability: without evidence, more vehicles wait and more answers are "unknown". |

## What the redesigns changed

| Missing fact | Now | Deleted | Entry |
|---|---|---|---|
| Whether the CSMS has a billing message | An outbox on disk has it, or the charger does | Copies, barriers and deferrals | [Billing](ocpp-billing.md) |
| Who is plugged in | No driver's id tag is replayed | The status barrier and its vetoes | [Resume](ocpp-resume.md) |
| Whether a clock has jumped or stalled | One monotonic clock, with logged corrections | The guessing in each owner | [Clock](store-clock.md) |
| What a restore has lost | The archive, or else one conservative rule | The merging of what nodes remember | [Archive](restore-archive.md) |
| What a client knows | A schema header | The guessing by `User-Agent` | [Fields](client-schemas.md) |

The tables of lost data and exceeded caps in the known faults had 25 rows in v0.4.0's README alone, and under 10 after these changes.

The code did not shrink. The gateway's core went from 10,000 to 10,900 lines, the store's from 13,000 to 18,500 with the record store, and the controller's from 15,900 to 18,500 with the planner.
Logs of earlier releases must still replay, so 113 of the 124 version checks remain, under the names of 42 old behaviours.

The redesigns had regressions of their own. An independent review of the changed checks found three in OCPP that deleted tests had covered, and a sweep found that
a new temporary guard profile could keep a vehicle at 0 A. Whether the fixes now converge is not known until they have had a full round of tests.

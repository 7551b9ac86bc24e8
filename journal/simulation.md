# Simulation

Two tools stand in for chargers: `ampgrant sim`, which measures real clusters, and
`test/simulation`, which searches for counterexamples. Figures are from a shared 32-core
AMD EPYC machine under other load.

## The reference charger: modelling the apply delay

S11 requires the fallback in force by `expires_at`, apply delay included. Three models were
considered on paper:

| Model | Problem |
|---|---|
| One command at a time, the latest waiting | A cut takes up to two delays. |
| A new grant supersedes the pending command | A cut that arrives half a delay before expiry restarts the fallback's delay, and the old limit outlives its lease. A steady flow of grants never applies any. |
| A queue of accepted grants | Needs a bound: 64, beyond which grants are discarded and resent. |

The queue won. One function gives the limit at any clock reading; the limit in force is
its value now, and the command is its value one apply delay ahead. A fallback is stored
when it comes into force, because storing it on acceptance lets a reboot raise 0 A to 6 A.

## The cost of a simulated charger

The simulator is the measuring instrument, so its cost per grant should be near that of
TLS alone, 24 to 27 µs for a frame and its answer. With 15,000 chargers on 4 threads,
recording a history, against a stub gateway that pushes one grant to all:

| Figure | Value |
|---|---|
| One grant to all, and all answers (20 rounds) | 114 to 153 ms |
| CPU per grant and answer | 32 µs, of which 59% is system calls and 3% the history |
| Resident memory | 39 KB per charger |
| 15,000 full handshakes | 4.6 s |
| One batch that sets 15,000 demands | 125 ms |

This is one goroutine and one runtime timer per charger. An event loop could save the
read that returns `EAGAIN` and the scheduler's 8%, so it was not built. If a timer is
late, an expiry is still recorded at the time at which the charger's clock passed it.

## The deterministic simulation

**Exposure comes from the devices, not from the ledger.** The oracle keeps every grant
that was sent until the device reports a later one, reboots or passes its expiry. A lost
grant counts as if it could still arrive, so a bug shows when the grant is sent, without
the luck of a late delivery. The vehicle is modelled from the commands alone.

**Cost.** The first version took 11 ms of CPU per schedule of 3,200 events. The live heap
is tiny, so the garbage collector ran almost continuously; raising its target gave 3 ms.
Confirmations and controller timers run every 0.1 to 1 s, by schedule, instead of every
50 ms. No safety rule depends on that period.

### Counterexamples

Each has a regression test in its package.

**1. A late fence answer revives a released lease (P1; 1 in 150,000 schedules).**

| Time, s | Event |
|---|---|
| 15 | A new owner fences c0, which answers "7 A". The gateway's stream stalls. |
| 42 | c0's lease ends, at a fallback of 0 A. |
| 50 | The inherited ceiling expires. A cap of 9 A is reported as enforced, with 7 A held by another charger. |
| 70 | The answer arrives, and replaces the ceiling as S8 says. The ledger rises to 14 A. |
| 71 | The owner renews c0 at 7 A. That is within its exposure, so S5 asks for no headroom. |

S8 silently assumed that a report is at most the ceiling that it replaces, which is false
once that has expired. A report now never raises the leased part of an exposure.

**2. Two restores reuse epochs (P3, panics; 1 in 120 schedules).** A restore set the
revision to the greater of the wall clock and the old revision plus 2³³, as a margin for
a slow clock. After one restore, that is 2.4 hours ahead of the wall clock, so the next
restore repeated or lowered epochs. The revision is now the wall clock exactly, and a
clock that is visibly wrong is refused.

**3. Expired grants are resent for up to a lease (P4; 1 in 1,200 schedules).** The owner
judged an anchor by the time of its receipt. If the anchor arrived late or the owner's
clock stalled, every resend had already expired at the charger. The charger could not
acknowledge, stayed unresponsive, and so got no newer anchor. The owner now also reads the
charger's clock, and offers such a charger its fallback under a fresh anchor. The first
version of that fix was wrong: a resend put the full limit on the fresh anchor, so a dead
downlink held current for further leases. An end-to-end test found that, not the
simulation, which checks progress only after all faults have ended.

**4. A restore loses a device binding (not fixable).** The backup predates the first
connection of a charger. After the restore, a second device binds while the first is
offline at its fallback. Lost changes of the wiring or of `max_amps` are alike. The
simulation now restores only backups that describe the present installation.

### Missed, and false alarms

- A chaos run found that after a store outage, a grant below an expired limit passed for a
  cut and raised a circuit above a cap that was not yet enforced. The oracle compares true
  exposure only with enforced caps, because an owner cannot know of every expiry. It would
  still miss this.
- Shortening a pause reordered a stream, and lowering the apply delay left the vehicle
  model slow. Both were bugs of the simulation.
- The `admission` check failed for deposed owners, whose sum rises when a rebooted charger
  reports a fallback from the successor. They have no anchor to grant from, so it now
  applies to the current owner only.

### Mutations, and what they showed about the schedules

Thirty mutations each remove a clause of S1 to S13. Only a violation of P1, P3 or P5
counts. The table gives the first failing seed, counting from 1, for each clause.

| Rule | Seeds | Rule | Seeds |
|---|---|---|---|
| S1 | 11, 11, 552, 1,910 | S8 | 1, 136 |
| S2 | 3, 1 | S9 | 4, 5,004 |
| S3 | 1, 1 | S10 | 11,862, 2,982 |
| S4 | 1, 3, 22 | S11 | 14, 182 |
| S5 | 1, 1 | S12 | 3 |
| S6 | 1, 4,938 | S13 | 3, 3 |
| S7 | 178, 4,534, 7,370, 270 | | |

The hard cases measure the schedules better than a count of them does:

| Bug | Schedules | Found in |
|---|---|---|
| Late fence answer | Independent random faults | 1 of 150,000 |
| | Plus a takeover with a stalled gateway, and weights drawn per schedule | 9 of 100,000 |
| Expiry judged by the current time (S6) | Independent random faults | First at seed 128,569 |
| | With the change above | 0 of 1,000,000 |
| | Plus a fault that splits the chargers between two owners | 0 of 80,000 |
| | Plus 15% of schedules with that or a similar fault alone, for over a lease | 8 of 80,000 |

The wrong guess was that more faults find more. The S6 bug needs two owners side by side
for a whole lease, and nearly any further fault ends that. It is also masked by S7 unless
ceilings have slack and the successor's cut is lost.

### The long run

Seeds 1,000,001 to 2,000,000 at commit `9f95da5` gave no violation: 17,926 simulated
hours, 3.0 billion events, 48 million grants, 20 million faults and changes of the
installation, and 1.9 million lowered caps enforced. That took 37 CPU minutes, or 8 minutes
on 8 threads at the lowest priority. An earlier million, before the changes to the
schedules above, also gave none. Nor did a million at `92363c4`, after the last fix to the reconciler, where
all 30 mutations were caught again.

## The second reconciler: steps, slow chargers and P8

The simulation was extended by a model that had not written the reconciler, from the promises alone.

### What the oracle can judge

Random faults suffice for safety, but they excuse every stop and every delay: some charger is always
unreachable, or some cap pending. So a fifth of the schedules now converge first, and then run one
story in which a stop or a late release has no excuse. Every P8 fault below came from a story.

An outage of 24 h costs no more than a short one, because the servers are paused and their events wait.
The first attempt would have overflowed a clock: a day in nanoseconds times a rate in ppm exceeds 63 bits.

The verifier has the same problem with P8, and no stories. Comparing with the reference targets was
rejected on paper: an owner sees inputs late and in another order, so it stops vehicles that the reference
never does. It now asks whether there was room under the worst combination of the last 5 s. Its first version
still reported 49 of 936 stops in `flip`. They were vehicles that had just arrived at a charger whose standby
current the owner was taking away.

### Counterexamples

Rates are from the first run in which each appeared.

| # | Promise | Rate | Fault | Fix |
|---|---|---|---|---|
| 5 | P1 | 1 in 800 | `settle_seconds` was counted on the owner's clock, which may be 1% fast. The current was given away 0.1 s early, and a rating was overdrawn. | The settle time is 1% longer. |
| 6 | S15 | 1 in 10,000 | After a restore, the inherited fallback ceiling still counted while the vehicle settled, so a fallback rose from 0 to 6 A. | Only a fallback that may be in force counts. |
| 7 | P8 | 1 in 500 | A successor took every active scheduled cap for pending, since it could have started after the enforced revision. Any takeover under a nightly tariff stopped vehicles beside a silent charger. | The store records the revision of the latest start. |
| 8 | P1 | 1 in 30,000 | A secured cap lost its horizon when a lower cap was scheduled before it. A charger that was cut off never confirmed the new one, and its step ceiling for the old one was dropped. | Such steps stay until the earlier horizon is secured. |
| 9 | P1 | 1 in 30,000 | The step ceiling of a charger without steps rose to its fallback without headroom, after the cap had been reported as secured. | Only its first ceiling for a start may do that. One that had less then may go without a fallback until the start. |
| 10 | P1 | 1 in 100,000 | A scheduled cap above a rating was secured at once, although that rating had just been lowered and was pending. | The present bounds must fit the cap too. |
| 11 | P8 | 1 in 15,000 | A silent charger's inherited current counted as its fallback. The room that this seemed to leave admitted a paused vehicle, which displaced a running one and then got nothing. | While a vehicle is paused, it counts as its stored target. |
| 12 | P8 | 1 in 60,000 | The inherited ceiling from which a vehicle was settling became a fixed load when its gateway restarted. | Settling current withholds increases, but is no fixed load. |
| 13 | P4 | 1 in 25,000 | A slow charger with a dead downlink stayed late for ever, and kept its share: its periodic `Status` passed for the answer to a repetition. | It is silent after 30 s without an acknowledgement. |
| 14 | P4 | A schedule with totals | Edits moved a charger to another depot and back while its owner had no session. That owner saw no change and sent no new claim, so the gateways had no route to the charger any more. | A gateway keeps the outranked claim, and returns to it. |
| 15 | P1 | 1 in 700,000 | The owner's clock had stalled, so it took a vehicle for settled by a start that was 0.5 s ahead, and reported the cap as secured. | Settling current counts at every start until it is released. |

The first fix of 11 always used the stored target. A scenario file showed the cost at once: a neighbour fell
from 32 to 16 A at each takeover.

### Found and left

The first, fourth and fifth are taken up in the next section.

- **A store clock that jumps forward** makes an owner take steps for passed. It may then report any cap as
  enforced, also one without a schedule, while a charger that is cut off still draws more (1 in 10,000). Ratings
  hold, because only monotonic time releases current. Ignoring passed steps for unscheduled caps was rejected:
  inherited steps never release current, so with a correct clock a safety cap would stay blocked and stop the neighbours.
- **An edit and a takeover within one write** leave no enforced revision after the edit. The successor takes all
  caps for pending, and may stop a vehicle beside a silent charger. One cap that stays blocked does the same to all later ones.
- **A takeover can expire the lease of a very slow charger** (1 in 500,000): 10.6 s to apply and a round trip of 2.5 s.
  The fence waits for the grant that is being applied, and the successor's grant takes as long again. Two such answers and an
  anchor that is 5 s old exceed 30 s. The stories exempt answers above 11 s, and above 1 s across a restart of the servers.
- **A safety cut waits for the fence** of a charger that is still applying a predecessor's grant, up to 11 s (S11). The story
  of cuts amid edits reports that once in 500,000 schedules, because it can begin before that grant is in force.
- **A site that is deleted, and created again in a later edit** while its former id denotes another site, does not count
  its draining chargers. A schedule with totals found this.
- **After a silence** a charger's answer time includes the outage, so a step that is seconds ahead counts as imminent.
  The charger is lowered to it for one round trip, and then raised again.

Three alarms were faults of the oracle. A rejected write passed for accepted when a rule started in the same entry.
The current that a silent charger gives up can rightly admit a vehicle that displaces another. And a charger with
a dead downlink gets one more renewal, so its current is held for up to 45 s.

### The long run

A million schedules take about 80 CPU minutes, which a machine with a load above 100 did not have. About 540,000
from seeds 3,000,001 and 4,000,001 ran at `44a7cac`, after the last fix, and broke none of P1, P3, P5 and P8.
Seed 4,171,996 is the fence above. Another 24 failed the check of the enforcement history; in the two that were
examined, the owner's clock was frozen. All 69 mutations of the native protocol were caught, 55 at `c26208f` and the rest at `44a7cac`.

## The counterexamples that were left

### A site under a reused id

Seed 3570 of the totals at `f713cd9`: a site is deleted with a charger that is cut off, another site takes its id, and the
first returns under a new one. Only a depot without a config passed for vacated, so the returning site did not count its
charger. The seed shows a cap, but the charger counted on none of the site's circuits, so ratings were as exposed.

A depot now keeps a flag, from an edit that keeps none of its chargers until its drains end, and every unidentified depot counts
its draining chargers. The flag also overrides "another depot continues it", since what is continued is the second site. Setting it
at a plain removal was rejected on paper: renaming many depots in two writes would become quadratic. The price is that a dead
charger of such a depot counts in each new depot until it is isolated, as that of a removed depot does.

### The cut that waits for a fence

In seed 4,171,996 at `44a7cac` the story began while a charger was still applying a predecessor's grant. The product is right:
the charger may not answer the fence before that (S11), and P4 assumes prompt chargers. The story's second now starts at that answer,
for one apply delay at most, and a model that had not written the change checked it. `cut_after_takeover.txt` has the worst case, 21 s.
A cut to 0 A would be safe without the fence, but no other cut is, so that exception to S8 was not built.

### Jumps of the store's clock

| Option | Result |
|---|---|
| Only `HeldUntil` passes a step | Sound, but up to 2% of the notice late, which is 29 minutes for a day, and never for an inherited step. |
| Follow the store's clock at a limited rate | Absorbs a jump in 50 times its length, after which steps pass early again. |
| Add each detected jump to the steps that precede it | Chosen. Without a jump nothing changes. |

The first two were judged on paper. The store's clock is read between a confirmation's request and its receipt, so two confirmations
bound how far it can have advanced. Anything more is a jump, or a stall of the owner's clock, and either delays the earlier steps. The
delay is stored in the charger's record for a successor. An activation arrives before the confirmation that shows the jump, so
it is checked against the same bound. The first version counted backward jumps too. They delay nothing, and a clock that the state holds
after a failover would have caused a write at each confirmation.

Three cases remain, in which only ratings hold:

- A jump between a predecessor's last write and its successor's first confirmation.
- A jump within the latency and 2% of the time between two confirmations. The oracle demands nothing for one below that whole time.
- A secured total. The store starts it by its own clock, and its state machine cannot tell a jump from an outage. The tightened oracle
  found that twice in about 50,000 schedules (seed 61,030,632 of the totals). An owner's next report now withdraws `enforced`, and the oracle exempts it.

After a jump the oracle judges unscheduled caps and totals of the owners that saw it. `clock_jump.txt` covers scheduled caps and successors.
Random faults hardly test this: a mutation that ignores jumps survived 12 minutes of schedules, and with a story of its own it fell at seed 2,097.

### The successor that takes caps for pending

Not fixed. The upgrade's presumption, that a cap holds if the stored targets fit it, would stop no vehicle here either. But after an
edit a cap may really be exceeded by a cut that was lost, and the presumption would then delay a safety cap by a lease. Nor can the
store carry the enforced revision over an edit that looks harmless, since a label brings in wide rules with old versions.

### New counterexamples

| # | Promise | Seed | Fault | Fix |
|---|---|---|---|---|
| 16 | P1 | 30,050,947 | As 9, for a secured cap on the charger itself: only the circuits' caps bounded the step ceiling. | The charger's cap does too. |
| 17 | P1 | 30,028,266 | A cap above the rating was secured without steps. The rating was raised, and a waiting vehicle used the slack of its ceiling while a slow cut was outstanding. | While the ceilings exceed a scheduled cap, no step uses their slack. |
| 18 | History | 20,017,384 | An owner with a frozen clock and a stalled stream dated the end of an excess over 1 s early. | A stall of its clock is a gap. |
| 19 | History | 30,002,139 | A clock that was 1% slow dated an end 3 ms early. | The date allows for drift. |
| 20 | History | 61,023,629 (totals) | After a gap, a smaller continuation was dated back over the larger excess before it. | It is not dated back. |
| 21 | P1 | 81,041,876 (totals) | As 10, for a total: a scheduled budget above a rating that was still pending counted as held. | The present bounds count too. |
| 22 | History | 80,057,449 | An excess began and ended before a stalled stream delivered its old confirmations, so it kept a late start. | In a gap it starts at the latest confirmation. |

16, 17, 19 and 20 also fail at `27f6555`, so they predate these changes. Each of the seven has a test without a seed.

### The long run

The four kinds of schedule ran in blocks of 2,000 to 10,000 with new seeds for each commit. Only blocks that passed are counted.

| Commit | Schedules | Failures |
|---|---|---|
| `27f6555`, before these changes | 205,000 | None |
| Three commits between | 506,000 | 16, 17, 19, 20 and the secured total |
| `7510ca9` | 465,000 | 21, 22 |
| `01b868a`, after the last fix | 153,000 | None |

A new counterexample came about every 170,000 schedules, so the last row does not show that none is left. All 94 mutations, those of OCPP
included, were caught at `7510ca9`.

## Grants that raised a load above a pending cap

The `admission` check failed in 17 and 11 of two runs of 1,008,000 schedules at and after `118b9b2`. Almost all had one of two causes.

**The ledger is an upper bound, and was also used as a lower one.** It counts grants that never arrived, and leases until they have
certainly ended. A grant within that current passed for a cut, although the charger had reported its fallback or a step. There was already a special
case for a successor's first grant. It became the rule for every grant: above a cap, the limit stays within what the charger is known to have.
One case remains by the definition of exposure: a lost grant that has not expired counts as in force, so its replacement may raise the real draw.

**A Status with a vehicle did not prove that a withdrawal was discarded.** If the vehicle left before the grant arrived, the charger applied it, and the
owner then raised it again. The verifier had an exemption for this, seen in one of six `hub` runs. The charger now discards the grant after any vehicle
that it has reported since the grant's `seen_clock`. That had been rejected on paper, because an owner that missed the vehicle would repeat the grant for ever. It
does not: the charger repeats its Status until a newer grant echoes it.

| Other fault | Fix |
|---|---|
| A step was timed from a Status that had been delayed, and came 15 s early. | Steps are timed from the newest Status that was not late. The lease keeps its own anchor. |
| P7 failed in 3 and 4 of those runs. A slow charger replaced its standby session, and each cut on the old one waited 2 s for a resend. | A new path beside a silent gateway gets a grant at once. The first attempt had lengthened the check's deadline instead. |
| An owner whose clock had stalled renewed a lease that was counted on to end before a secured cap. | The step ceiling stays after the start. Keeping it after every clock jump was wrong: it blocked renewals, and 13 leases expired in the next run. |
| After a clock jump past a step, the cut waited for the next renewal, or was held back as a needless stop until the lease expired. | It is sent at once, and a passed step ceiling is not lowered any further. |

### Mutations after the rewrite of the cap accounting

At first 40 of 112 mutations survived 8,000 schedules. Many were hidden by a list of known failures, and others needed faults at the start of a binding cap.
With both corrected, a minute on a separate machine for each left six uncaught. Two of those had seemed caught, at a seed that also failed
without the mutation, so the test now replays each seed on the unchanged code.

| Mutation | Why it was missed or slow | First failing seed afterwards |
|---|---|---|
| A total is enforced by a jump past its start, or without all reports | The oracle ignored the store's status after every jump. | 138 |
| A grant undoes an unacknowledged cut | Two places enforce that now, and the mutation removed one. | 241 |
| The limit on a dead OCPP connection passes for the one in force | It needs five faults in order. | 23 |
| A pending rating replaces a secured cap | The cut for the rating usually equals the step. | 1,332 |
| The history omits what ended before the rule arrived | A vehicle must leave while the rule is on its way. | 326 |
| A lease outlasts the stored hold; the store accepts a lower write number; a write with an unknown outcome is disregarded | Each needs a write fault, a rise and a takeover without that charger. All three had survived 8,000 schedules. | 24, 254, 1,846 |

The last four rows have scripted sequences with random timing in `races.go`, which take a tenth of the schedules. In the next run all 113 mutations were caught, 105 of them
within 3,000 seeds. The slowest was a late budget report, at seed 26,109.

## Toward two million schedules without a violation

That goal is not reached. Each run below used new seeds of `TestSchedules`. The oracle changed between runs, in both directions, so the rates are only roughly comparable.

| Run | Schedules | Violations | Of them P1 | Violations in a million | Remark |
|---|---|---|---|---|---|
| 1 | 1,008,000 | 99 | 6 | 98 | |
| 2 | 1,008,000 | 100 | 3 | 99 | Three exemptions of P1 were removed. |
| 3 | 1,488,000 | 131 | 5 | 88 | Three of the P1 seeds had passed in the previous run's build. |
| 4 | 1,124,000 | 82 | 2 | 73 | About half were new kinds with OCPP. |
| 5 | 2,508,000 | 64 | 4 | 26 | |
| 6 | 1,772,000 | 24 | 0 | 14 | |
| 7 | 2,212,000 | 64 | 1 | 29 | The history was now checked after clock jumps; 37 failures were in the history. |
| 8 | 2,124,000 | 20 | 2 | 9 | |
| 9 | 3,024,000 | 34 | 3 | 11 | |
| 10, at `d0e2e15` | 2,200,000 | 17 | 0 | 8 | These are in `test/simulation/testdata/open_seeds.txt`, and are not traced. |

Run 6 also had no P1 violation, and the next three found six. So run 10 does not show that none is left.

The P1 violations had four main causes:

| Cause | Example | Rule that closed it |
|---|---|---|
| A stored upper bound passed for current that had once had headroom. | After a restore, an OCPP charger's ceiling of 16 A became its worst-case share. | Without headroom, a charger keeps only its exposure, not its ceiling. |
| A step passed for taken by the store's clock alone. | A jump between two owners made a lowered rating read as met. | Ratings, worst-case shares, unscheduled totals and foreign slots count only released steps. |
| Limits moved to a second meter's reading too early. | The present caps fitted without the stale reading, but a secured cap did not. | They move only once the near caps and the shares fit too. |
| A grant within reserved current passed for a cut. | A draining charger's lease was renewed after another depot had planned on its end. | A grant is judged by what the charger is known to have, and a draining one gets only 0 A. |

Fixes caused many of the failures. One for a needless stop broke P1 and was reverted. Keeping every passed step ceiling closed three P1 seeds, but stopped a vehicle or expired
a lease in 4 of 3,000 schedules. Replaying all seeds that had ever failed found such regressions in seconds, so `fixed_seeds.txt` keeps them. It lost 304 of 696 when `138cccc`
changed their course. Some of the rest pass because the oracle was corrected, or because their timing changed.

At `d0e2e15` all 113 mutations were caught, the slowest at seed 36,570. An independent review left these weak checks:

- If a total lacks room for one vehicle, any stop under it passes, and the length of an OCPP pause is not judged.
- A limit may rest on a lower reading for 45 s if the cut cannot reach the charger.
- Schedules with OCPP quirks check only P3, panics and the chargers' draw.

The fixes also undid the aim of a smaller controller: since `fbd6c88`, its code has gained about 7,500 lines and lost 3,900, the OCPP quirks included.

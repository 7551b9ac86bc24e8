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

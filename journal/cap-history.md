# A record of when caps held

## The problem

A scheduled curtailment ran at 240 A against 100 A while its chargers were cut off. The status said so
while it lasted; afterwards nothing did. The record must survive every failure, yet `peak` makes 1,500
safety and utility changes a second: 12 billion versions in 90 days, beside perhaps 72,000 real curtailments.

## Who knows what

| Option | Why not, or why |
|---|---|
| Derive it in the store from `enforced_revision` | One stuck cap holds that revision back for all later rules, and it names no amount or charger. |
| Owners report each rule's state in each depot | A fleet rule would again cost a record for each depot and change. Without an owner, the rule would not even appear as active. |
| **The store records which rules were saved; owners report only excesses, and that they still observe** | Chosen. Enforcement costs no record. Active windows are computed at the query from the schedule, so a rule that starts while the store is down appears from its true start, as a gap. |

The first two were rejected on paper. Totals are the exception: budgets move while a total holds, so only
the store knows, and it records their excesses at each division. Owners add the chargers' names.

"Enforced" is thus the absence of a report, which is the design's weak side. It showed on the first
end-to-end run: an unrelated fault dropped fleet rules from the session stream, and the history said
`enforced` for a rule that the owner never had. That is why `chaos` and the simulation compare the record
with the chargers' side.

Reports travel in depot writes, which are already fenced by epoch. They are attached at most every 250 ms.
An idle depot writes every 2 s, at multiples of the store's clock, so a controller's depots share an entry.
The price is that an idle cluster now commits a few entries every 2 s instead of one a minute.

## Surviving the churn

- *One log for each tier*, as for the audit trail: `peak` fills 16 MiB in about 90 s.
- *Keep versions that lasted a minute.* I expected churn to be short-lived. But depots follow a Zipf
  distribution, and a safety rule of a cold depot changes about every 95 s, so tens of versions a second would pass.
- *One merged record for each rule and day:* 6,400 rules make 576,000 records in 90 days.
- **A leaky bucket for each rule** (16 changes, then one in 5 minutes), chosen. Beyond it versions merge into one
  open run, which adds no records however long it goes on; a version that lasts 15 minutes still gets its own.
  Fresh ids defeat the bucket, so each tier also has separate logs for lasting and short records.

These are calculations. Measured in `TestHistoryKeepsNinetyDaysOfTwoDailyCurtailmentsInFourHundredDepots`: 72,000
curtailments take 9.6 MB of 16 MiB, and their brief excesses 6.3 MB of 12 MiB. Logs and open periods are encoded bytes.

An excess belongs to a rule, not to a version. Otherwise a dark depot under a rule that changes 150 times
a second would show thousands of 7 ms excesses, all too brief to keep. The store at first counted such an excess
only in the period of its last version. A fault run on real processes then showed a rule's 16th version, the last
before its run, as enforced while it was exceeded by 24 A. An excess now appears in each period that it spans.

## What the simulation found

1. After a lapse, an excess had a start extrapolated from an old confirmation. That is an upper bound, and
   left 350 ms of `enforced` between the gap and the excess (about one schedule in 2,000).
2. I took consecutive store times in confirmations for continuous observation. A stream that stalls for 6 s
   delivers exactly those, late, and the rule with them. An overdue confirmation now interrupts the observation.

Left at the time: an excess that ends before the owner learns of the rule, within 1 s, is not recorded. A rule
whose circuit was removed reads `enforced`. An owner whose monotonic clock stands still dates the end of an excess up to one
confirmation early. A meter that makes a cap exceeded for moments fills its tier's log of brief excesses.
The [account of exposure](exposure-account.md) later replaced the dating, and keeps recent peaks for a rule that arrives late.

## Loads that rise without a grant

The simulation at first excused three things: a total's excess of under a second, a metered one at a takeover, and 2 s of each metered interval. It also
compared no amounts for totals. Without those exemptions 31 of 40,000 schedules failed, and two of a million had failed even with them. The traced ones shared one cause:
a rise was added to the loads at the time when it was *learned*, and not at the time when it happened.

| What happened | What the history said | Now |
|---|---|---|
| A stream stalled for 3.5 s with a high reading in it, and a charger's cut was confirmed meanwhile | `enforced` | A new reading raises the ledger's peaks since the last checked confirmation. So does one that is replaced before a step. |
| One depot's cut reached the store before the division that followed another's rise | 28 A of excess instead of 30 A | The store keeps what each depot held between its last 16 divisions. |
| The report of a rise was lost for 6 s, and the total was edited meanwhile | `enforced` for the old version | The rise travels in the cap report, which outlasts edits and deletions. What the store cannot sum is a gap. |
| A new total's first excess was extended back over the gap before the depots' first reports | 7 A instead of 12 A | A total's gaps take precedence over its excesses. |

Two simpler designs were rejected on paper. One peak for each budget counts current twice while it moves between depots, so a total that held would read
`exceeded`. A rise without `added_amps` does the same, because its peak may be from before the depot's cut.
A division sums the depots once more for each interval that a rise has touched: usually one or two, and at most 16. That cost was not measured.

A second million schedules found two more causes. An owner whose clock stood still noticed the end of a reading only at its next heartbeat, so
confirmations now end readings by the store's clock. And the history counted shares in lost writes, which nobody had been granted. Making such an
excess a gap was tried first, and also hid real excesses, because stored shares lag behind every cut. The history now counts no more than the chargers may draw at present.
A scheduled rule that was replaced 34 ms after its start, before the store had activated it, read `enforced`. Such a window is now a gap.

Three more seeds, of several million, were all in the moments between a start and the owner's next step:

| What happened | What the history said | Now |
|---|---|---|
| An edit renamed the rule's circuit 13 ms after the start, in the same batch of updates | `enforced` | New rules are measured before the edit is applied. |
| A reading of 27 A was replaced by one of 23 A before the activation arrived | 1 A instead of 5 A | The ceilings at the start count beside the highest base load since. |
| The report of an overdraw under a scheduled budget was lost until after the cuts | 14 A instead of 18 A | A budget that starts while its report is uncommitted causes a load rise. |

Schedules that all have meters led to three more. Limits that outlast a stale reading were counted beside the base load of the time of their grant, although
another meter had risen since. (Counting them beside the present base load was wrong too: it includes the maximum of a second stale meter, with whose
reading they end.) After a stall of 10 s, a reading of 15 A was compared with the maximum that had replaced its predecessor of 11 A, and so was
no rise; the peak that it belonged to had also been dropped for a later one of the same sum. And a rule that was deleted in the same batch as a high reading was never measured beside it; that was a wrong guess at the second, but real.

Two of three million schedules compared a rise with a budget report that the store did not have yet. Only committed reports count now.
One more remains (seed 3418039205 at 2b4efd8): peaks are dated by the owner's clock, so while that stands still, a new cap is compared with loads of any age.

## A clock that is set back

The simulation skipped the history of every schedule with a clock jump. It now skips only the dates that were wrong or repeated, and at once found a
rule missing: it was saved while the clock was 156 s ahead, so its period began in the future. The store now moves the dates of open records back with its clock.
Closing and reopening every open period would also keep the repeated dates of older rules, but 400,000 rules would displace the retained records. That was not built.

## Status

`unreachable` first meant the delivery state `Silent`, which a safety cap reaches after one late answer. It now needs a second without a reply. Removing the
simulation's exemption for edits then showed that a replaced charger was unreachable until its gateway had attached it.

About twice in a million schedules a successor reported an enforced cap as `blocked`, because the takeover preceded the write of the lower ceilings. That stays.
Reporting `enforced` only after that write would add a write to every cut. Beside a stopped and a live meter the time is up to 22 s, and closing it
would need a stored record of the reading on which the limits rest.

## Shortfalls

Deltas for each charger would cost the store thousands of lookups a second. Owners instead send the epoch's
cumulative totals every 10 s as one encoded value, which the store replaces without decoding, and adds up only when
the epoch changes. A lost or repeated write then needs no handling.

## Cost

CPU profiles of `bench --scale 0.2`, 25 s on a shared machine: the history's functions had 2.2% of the stores' samples
and 1.5% of the controllers'. Two thirds of the latter were in keeping the index of watched rules, which made a
lookup for every operator rule; that lookup is gone.

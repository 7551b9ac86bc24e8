# The rare violations of a sweep, by cause

A sweep of 150,000 schedules from seed 330000001, at b90c7a6e, had 23 violations of P4, P8 and status against a tolerance of 6.
A model traced the 20 outside the site tests. One cause had 11, and the other 9 had 7 causes.

| Seeds | Cause | Outcome |
|---|---|---|
| 11 of `TestLeaseOverloadOfflineSchedules` | The division of offline limits used the overload of `max_overload_seconds` | [Fixed](bugs/lease-overload-without-trust.md#fallbacks-below-such-a-circuit) |
| 330008400, 330000434 | A stall of the owner's clock moved the end of a lease or of a settle time past a scheduled start | Fixed |
| 330035804 | A floor displaced a vehicle beside the stored ceiling of a silent charger | Fixed |
| 330012481 | The same kind of ceiling, under a plan. It passes with that fix, but its path was not traced to the end | Passes |
| 330004362 | Under a plan, a slow charger's whole worst-case share was its floor, and displaced a vehicle without a departure | Fixed: only its minimum is |
| 330052726, 330066118 | A step is repeated in an unconfirmed restore | Open |
| 330072297 | A worst-case share may not rise in an unconfirmed restore | Open |
| 330045610 | A retired device counts at its maximum in an unconfirmed restore | Open |

Two seeds of other sweeps, 5500104 and 420000122, paused a vehicle for an excess that `max_overload_seconds` allows. That excess now waits for a slow charger's cut.
Seed 7700000877 of `TestOfflineSchedules` violated admission. A late `Status` showed a vehicle that voided a withdrawal, and the owner repeated the limit from before a step that had passed.
It estimated the charger's clock from the lease's anchor, which had been late too. It now also uses the anchor of the steps, which never is.

## Deadlines across a stall

The ledger compared each deadline, on the owner's clock, with the instant that the latest confirmation gives for a start. Each stall moves that instant earlier.
Subtracting the measured stall would be unsafe, because it is an upper bound. Dating every reservation at every confirmation would cost a pass over all chargers.
The clock instead keeps the confirmation before each stall, and a reservation uses the first one that followed it. That repeats a test which had passed before the stall, so it needs no new assumption.
It applies only to future starts, because a jump that nobody detects looks like a stall.

The first version dated a grant from its issue, and missed 330008400: a clock that stands still gives the grant and all later confirmations one instant. A grant's anchors are confirmed, so it now counts from those.

## Dropping the steps after a complete restore

A restore that is proven complete has every cap, so its owners need not repeat the steps that chargers report. A prototype with a flag in the assignment passed 330052726, 330066118 and 74009921, and two directed known faults.
It failed `TestUnconfirmedRestoreKeepsTheStepsOfALostCap`, in which the proof is wrong because all disks are old. In 330066118 and 74009921 the restore has indeed lost the cap that the step is for.
Three disks from one set of snapshots are a likely mistake, and a secured cap matters more than a stop that the confirmation ends. So the prototype was dropped.

The four open seeds all follow from the rule that nothing rises before a restore is confirmed. The oracle still counts them.

## The sweeps from seed 460000001, and the site seeds

A model traced each violation of these sweeps, at c54d5ad1 and later, and the site seeds that earlier sweeps had left. "Known" means that an existing row of the known faults has the cause.

| Seed | Test | Check | Cause | Outcome |
|---|---|---|---|---|
| 460019085 | OCPP | P1 | A dead connection's handover ended a restore's doubt about the profiles | [Fixed](bugs/dead-connection-ends-profile-doubt.md) |
| 460000657, 460004703 | OfflineOCPP | P8 | Since 69eb51bb, a charger that had accepted no grant for a lease got 0 A at once in an unconfirmed restore, although its vehicle ran on its fallback | Fixed |
| 460003183 | LeaseOverloadOffline | P4 | The division gave away the part of a rating that a configured fallback needed later | Fixed |
| 461004798 | SiteOutage | P4 | An offline site judged a renewal by the limit from before a step, which exceeded the offline limit. It never renewed that lease | Fixed |
| 461002103 | SiteOutage | P4 | For the cap history, no step ceiling falls while its start may have passed. At an offline site that lasts for 2% of the outage, in which no current moved to another vehicle | Fixed: such a site has no history |
| 460007674, 411000092 | OfflineOCPP, SiteOCPP | status | A settle time ended within about 0.1 s before a start, and the owner's estimate of that start then moved | New row |
| 460032617 | Offline | P4 | Firmware without steps gets a share of the offline limit, which a later cap voids only after the division | New row |
| 411700088 | SiteOutage | P8 | An OCPP lease of 30 s lasts 22 s with a settle time of 5 s, and is renewed every 10 s. The outage began just before a renewal | New row |
| 414000058 | SiteOutage | P8 | A renewal waited for a slow neighbour's cut to the offline limit | Known, new test |
| 410701246, 417700108 | SiteOutage | P8 | A vehicle behind an unconfirmed stop is admitted last, and the cap had room for two of three | Row extended, new test |
| 460005193 | Meter | P4 | A second restore forgets which chargers have drained, so a late witness of the first held the depot again | Row extended, new test |
| 460029954 | Offline | P8 | A restore lost the readings, so a total counted a depot at its worst-case base load | Row extended |
| 410700442 | SitePlan | P8 | A vehicle arrived 9 s before a cap. A neighbour then proved unreachable, and the paused vehicle changed too late | Row extended |
| 460006054 | Meter | P8 | A meter stopped 4 s after a restore, and the share of 0 A could not rise | Known |
| 461002627 | SitePlan | P8 | In an unconfirmed restore, a charger took the step of a deleted cap | Known |
| 410001495, 410701587, 460020997 | Site, SiteOCPP, Plan | P8 | An unreachable charger counted at its stored ceiling | Known |
| 411000411 | SiteTotal | P8 | A false alarm, see below | The check is corrected |
| 417700140 | SiteTakeover | P1 | A charger was added to a verified depot that a total still held | No false alarm: 4cc880dc fixes that case, and has its sequence. The seed already passed before it |
| 410207715 | Site | P8 | Not traced | Passes at e35d4d60 |

The first guess for 460000657 and 460004703 was the trust `acknowledged`, because both chargers had a limit equal to their fallback. The second was a leased charger whose lease had ended.

A second restore could keep the list of drained chargers. But the lost writes may have added such a charger again, and a witness that names it would then be ignored.

In 411000411, `lacksRoom` skipped a set of rules whose limits it had tried already. Totals are no part of those limits, so the version without a deleted total hid the one with it from `sharesTotalWithSilentSite`. That call now comes first.

## The seeds of known faults

Smaller sweeps found these, and none violated safety. About half no longer failed at ea5b30bf, because their cause was fixed or the product's timing had changed.

| Test | Seed | Check | Cause |
|---|---|---|---|
| `TestOfflineSchedules` | 38301684 | status | A sample of an overdraw arrives after its charger's reset |
| `TestPlanTotalSchedules` | 74002437 | P8 | A vehicle plugs in seconds before a scheduled cap |
| `TestPlanTotalSchedules` | 74003334 | P8 | A charger was sent 0 A while it was cut off, and returns under a pending total |
| `TestMeterSchedules` | 739000105 | P8 | A depot is held for a stopped meter, so a worst-case share of 0 A may not rise |
| `TestSchedules` | 330072297 | P8 | The same, in an unconfirmed restore |
| `TestSchedules` | 330052726, 330066118 | P8 | In an unconfirmed restore, a charger takes a step whose cap was replaced or lost |
| `TestPlanTotalSchedules` | 74009921 | P8 | The same, for a total's budget |
| `TestMeterSchedules` | 420001552 | P8 | A slow charger's share is unknown after a restore, and its reading ends |
| `TestMeterSchedules` | 96000256 | status | The store's clock is corrected forward while a charger is cut off |
| `TestPlanSchedules` | 96300005 | P8 | In an unconfirmed restore, a charger takes the step of a lost cap |
| `TestOfflineSchedules` | 96400630 | P8 | A total cuts a metered depot just after a restore |
| `TestSchedules` | 856050229 | P8 | In an unconfirmed restore, a charger takes the step of a deleted total |
| `TestSchedules` | 851010393 | status | A takeover follows the stop of a meter |
| `TestOCPPSchedules` | 811003494 | P4 | A restore that passes for complete loses a setup, whose default profile of 0 A stays |
| `TestSchedules` | 330045610 | P8 | A device is retired in an unconfirmed restore |
| `TestSchedules` | 5400003651 | P8 | A takeover follows the withdrawal of standby current, and starts a minimum pause |
| `TestPlanOfflineSchedules` | 91000922 | P8 | Under a total, a deferred vehicle costs a neighbour its fallback |
| `TestOCPPSchedules` | 420013511 | P4 | The gateway stops a session and loses its owner before that stop is stored, so it is not resumed |
| `TestMeterSchedules` | 460006054 | P8 | A meter stops in an unconfirmed restore |
| `TestMeterSchedules` | 460005193 | P4 | A paused former owner reports a drained charger after a second restore, which holds its depot |
| `TestOfflineSchedules` | 460029954 | P8 | A total counts a depot at its worst-case base load just after a restore |
| `TestOfflineSchedules` | 460032617 | P4 | Firmware without steps leaves a part of an offline limit unused |
| `TestOfflineOCPPSchedules` | 460007674 | status | A cap starts just after the end of a settle time |
| `TestSiteOCPPSchedules` | 411000092 | status | The same |
| `TestSiteSchedules` | 410001495 | P8 | An unreachable charger counts at its stored upper bound after a takeover |
| `TestSiteOCPPSchedules` | 410701587 | P8 | The same |
| `TestPlanSchedules` | 460020997 | P8 | The same |
| `TestLeaseOverloadSchedules` | 931000139 | P8 | The same, and a reading ends |
| `TestSitePlanSchedules` | 461002627 | P8 | In an unconfirmed restore, a charger takes the step of a deleted cap |
| `TestSitePlanSchedules` | 410700442 | P8 | A vehicle plugs in, and a neighbour becomes unreachable, seconds before a scheduled cap |
| `TestSiteOutageSchedules` | 414000058 | P8 | A lease ends before a slow neighbour has acknowledged its cut to the offline limit |
| `TestSiteOutageSchedules` | 411700088 | P8 | A short OCPP lease ends in the first 10 s of an outage |
| `TestSiteOutageSchedules` | 410701246, 417700108 | P8 | A vehicle that its OCPP charger cannot report yet is admitted last, and displaced |
| `TestOCPPSchedules` | 931000587 | P8 | The `Heartbeat` that would set a clock waits behind a billing message |
| `TestSchedules` | 940000124 | P4 | A late witness names chargers that were removed and added again, which holds their depot |
| `TestOCPPSchedules` | 950007812 | P4 | The gateway stops a session while it reaches only a former owner, and the charger moves to another gateway |
| `TestLeaseOverloadOfflineSchedules` | 960000748 | P8 | An unreachable charger counts at its stored upper bound after a takeover, and a reading ends |
| `TestSchedules` | 960107858 | P8 | In an unconfirmed restore, a second owner repeats the first one's provisional step to 0 A |
| `TestSchedules` | 960409207 | P8 | A total cuts a metered depot just after a restore |
| `TestSchedules` | 960410260 | P8 | In an unconfirmed restore, a charger takes the step of a lost cap |
| `TestSiteSchedules` | 960206890 | P8 | A meter stops just before a restore, above firmware without steps |

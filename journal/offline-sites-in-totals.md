# Offline sites in totals

## The problem

The division treated a silent site like any depot: it claimed the site's last demand, cut it on paper, and raised it on paper. But a central owner's leases end, and a site's do not.
Five cases on real processes followed from that, with 144 A under an enforced 96 A as the worst. The simulation saw none of them. It never recorded an outage in the store,
forgot what was enforced of a total whose schedule changed, and excused every pause while any site was silent.

## The checks came first

| Check, in 1,000 schedules each | Without the fix | With it |
|---|---|---|
| `TestSiteChangingTotalSchedules`: random faults, and totals whose end moves | 8 violate P1, and 206 read `enforced` without evidence | 0 |
| `TestReachableDepotSharesWhatAnOfflineSiteLeaves`: one long outage, with changes of the total and of the vehicles | 91 violate P1, 110 P8, and 707 read `enforced` | 0 |

A pause beside a silent site is now excused only for what that site held when its outage began, or for its rating if it may lack a budget.

## What an offline site counts at

| Option | Verdict |
|---|---|
| What the store says that it holds | Unsafe for availability. Without a report that is the sum of `max_amps`, so a new total would stop all other depots |
| That, up to its rating | Not enough. A site with `offline_percent: 30` would stop others for over three times what it can draw, for the whole outage |
| Its rating for one lease, and then its offline limit (D4) | Chosen for a site without a budget. It proves nothing, so an error of that bound cannot make a total read `enforced` |
| The same for a site that has reported more | Not built. It would free current of a total that was enforced, on a bound that ignores old fallbacks and chargers without a clock |

"Its rating" is the highest that it may know. `Delegation.earlier_bounds` keeps those of the configs since the site's last accepted write, which names the layout that it has.

## A report that an edit outdates

A new `end_time` made a fresh budget, which passed for that of a joining depot, and so could take all that it "held". Marking it as not joining ends the double grant. But the site would then count
at its offline limit at once, and a utility that extends a curtailment would stop the other depots for hours. The site does keep its budget until the old end. `Budget.outdated_report` says so:
an amount, what edits have added to it, and an end. One rule then covers a new schedule, the next daily window, and an edit of the depot.

Each budget of an offline site has its own claim. Sharing one, as other depots do, would let one total rely on another's budget, which may end first.

## Evidence

An outage withdraws the site's reports, and the division sends each budget again. Only a report on that version proves it. Clearing the mark at the outage's end instead would
let the total read `enforced` before the site has told of a charger that ignored its limits meanwhile.

## Two more faults

- The assignment never carried `site_node`, so no owner knew it. A site reported only its configured fallbacks for a scheduled total. It also gave up the current that its plan deferred, and planned with the margins of a depot without a site, both against the manual.
- The bound on a site's report (D12) counted an uncontrolled OCPP charger at `max_amps`, and the site at `hardware_max_amps`. A truthful report could so be clamped, and its total never read `enforced`.

## A site's part of a distant start

Letting a site claim its whole offline limit was too much. A central depot claims only its fallbacks before the demand lead, so an idle site held 120 of 120 A, and its outage stopped all other depots for the window.

| Option | Verdict |
|---|---|
| Follow the plugged vehicles long before the start | Not built. They say nothing of an evening's vehicles, and each arrival would resend the scheduled budgets |
| A part in proportion to the ratings | Not built. A site of 2,000 A beside a depot of 50 A would leave it 3 of 120 A |
| Bound the site's claim, and divide in proportion | Not built. Beside large offline limits of central depots, the site would get almost nothing again |
| Configured fallbacks for all, then an equal part for each site, before any other offline limit | Chosen. A site also gets what the others' ratings leave, so a total that cannot bind costs it nothing |

Only goals change. `raiseBudget` still gives out no current that another depot holds.

## The pauses of ranked vehicles

Under a total, the oracle also excused each pause of a ranked vehicle without a fallback or floor. It now keeps each depot's past budgets, and requires that one of them leaves that vehicle no room in the plan's order.
3,000 schedules of `TestPlanTotalSchedules` pass that.

## Before version 6

The simulation was built at version 5, and each of its entries was applied to the same snapshot by the code of v0.5.0 too. All 125,544 gave the same snapshot, among them 610 contacts of sites and 424 withdrawals of reports.

## What remains

A budget that is raised in the 5 s before an outage is recorded stays with the site, since nothing tells a lost update from a lost report.
A new total takes no credit for a cap or another total that the site has.

An edit that raises `settle_seconds` at an offline site still adds those chargers' maximums. The site releases their current by the shorter time, so a vehicle that is as slow as the edit says can really take the depot above its budget.

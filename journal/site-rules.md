# The rules that let a site node grant without the store

[The protocol](../docs/protocol.md#site-nodes) has the rules D1 to D12 and their proof. [Another entry](site-node.md) has the process around them.

## The decision

An owner needs the store for three things: to learn that it is still the owner (S6), to raise the ceilings that a successor will count (S7), and to start scheduled rules.
A site gets all three in advance. Its delegation excludes any other owner, its stored ceilings are the most that it could ever grant, and it continues the store's clock by its own.
The reconciler, the ledger and the allocator are the same code as at a controller. The price is that no silence can end a delegation. [A takeover](site-takeover.md) that leaves it open was built, and left out.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is delegated | The depot, by one record that names an epoch and a lock | Each charger, with a flag that is withdrawn after a silent lease. That only pays off for a takeover from a live site. |
| How a site releases current | It confirms each instant to itself | A release time in each account of the ledger. Every user of the latest confirmation would have needed a second case. |
| Step ceilings | Exact ones in the site's memory. A successor grants steps only out of headroom | A stored sum ceiling for each breakpoint. An outage has breakpoints that the store never hears of. |
| Sum ceilings | Only presumed after a closure, as after a restore | True ones. A site exceeds them whenever a cap ends offline, and keeping to them would make a daytime cap last all night. |
| The offline limit | An operator rule in the policy, and a check of each lease | A safety rule. It pauses vehicles to enforce the limit sooner, at every flap of the link. |
| Fallbacks at a site | The configured ones | Shares of the offline limit (S19). They would only serve the failure of the site itself, and need a write for each rise. |
| Who may close a delegation | A process to which the store has named it | Any registration with the same lock. A dead process's delayed registration would close its successor's delegation. |
| A site that is registered when its depot becomes free | It is unregistered, and registers again | Giving it the depot. If it is dead, only an admin can get the depot back. |

## What the simulation found

| Fault | Schedules until it showed | Fix |
|---|---|---|
| A rating was exceeded. A failed write had deleted an OCPP charger's lease, which only the site knew. Its successor wrote the guard first, and that failed too | About 1,000 with OCPP | A closure marks both profiles as doubtful, as a restore does |
| A secured cap was exceeded. After a late confirmation the site started it early, dropped its steps, and repeated a silent charger's limit without them | 6,000 | The rule stays scheduled until it has certainly started |
| A secured cap was exceeded. It started between a charger's report to a successor and the first grant, which repeated the limit from before the step | About 80,000 | That grant must fit the caps |
| A report that the store had clamped to the rating proved a total, and understated its history | Under 1,000 | Such a report proves nothing, and makes the history an estimate |
| Under a total, an offline site held all vehicles at their minimums while it waited for a division | 256 outages | It expects none after 10 s |
| When the link returned, an OCPP charger sent the stop of its previous vehicle, and the present one was paused | About 1,000 outages | The gateway assumes a vehicle until the charger's queue has drained |
| A total read `enforced` beside a charger that ignored its limits. The site had stopped measuring its budgets for lack of a confirmation, and its write of the overdraw carried the report from before | 3,000 edit schedules | Such a write withdraws the reports. Raising the old report instead would have needed a case for each cause: an overdraw, an edit, a report of a predecessor |
| A total stayed exceeded, because the store reserved only the rating of a depot whose uncontrolled charger drew more | About 50,000 | The bound includes the `max_amps` of uncontrolled chargers. A stolen key can claim them all, but that raises their alerts |
| A charger applied an older rule version. It had drained to another depot just before an outage, and rebooted beside the site, which granted it 0 A from an own anchor | None: it was inferred from the trace of a false alarm of D4, and then reproduced by a sequence | Only a delegated charger has own anchors |
| A lease expired at the start of an outage, because a neighbour's fallback counted until its vehicle had settled. Each step meanwhile repeated the old lease as a new grant | About 2,000 outages | D4 omits what will have settled when the limit is due, and a refused renewal is not sent |
| The history confirmed a load that was only inherited ceilings, beside a stale reading after a takeover | About 20,000 | The confirmed part is bounded by that of the peak |
| A secured cap was exceeded. A successor's first grant had a step, but its step ceiling still covered the inherited limit. After the start nothing remembered the step, and the next grant undid it | About 150,000 | Under an exceeded cap, a successor keeps to the passed steps of its latest grant. Two of the faults at a start so have one cause: a closure loses the step ceilings, which elsewhere hold this knowledge |
| A cap was exceeded after its readings ended, and in a directed sequence a rating. An overdraw had raised a charger's ceilings to its maximum, which then passed for a worst-case share that had had headroom | About 200,000; a quarter of the directed ones | Until the store has the overdraw, the charger keeps only what its latest grant allows. Any other owner waits for that write anyway |

Random schedules caught 17 of the first 29 mutations within 3,000 seeds. The other faults need an outage that outlasts a lease beside a second site, a rename or a restore, so each has a sequence in `site_sequences.go`.
Two guesses about those were wrong. A charger that moves to another depot does not need D11, because it is rewired only after its drain; a renamed depot does.
And a high reading does not need the mark on a clamped report, because the store has the readings itself; a charger that ignores its limits does.
Two clauses each keep the steps of a cap that starts early: the rule stays scheduled, and a passed step ceiling stays while current is reserved above it. Without the first alone,
6,000 directed schedules with native and OCPP chargers, meters and totals found nothing; without both, the 57th did. So its first counterexample probably had the cause of a later one, a plan that was not
rebuilt when the cap became a scheduled one again. Both clauses stay, because the second has no margin if that recurs, and the mutation removes both.

A profile of the site schedules (66 ms each) is flat: the oracle takes 37%, of which the base loads are 9%, allocation 20% and the event queue 9%. No cheap cut was found.

## What is left

- **A closure forgets the site's sums.** A silent charger then counts at its stored ceilings, and can pause a neighbour. A site that stops while online could store exact records first.
- **An OCPP charger waits for the answer to its stop.** Until the link returns, its gateway must assume a vehicle, whose share stays unused. [OCPP 2.0.1 can now be asked](blocked-ocpp-queues.md).
- **Slow answers under a tight offline limit.** A neighbour's fallback fills the limit until it has acknowledged its cut. If a lease ends before that, D4 refuses its renewal.

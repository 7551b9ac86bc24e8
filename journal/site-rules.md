# The rules that let a site node grant without the store

[The protocol](../docs/protocol.md#site-nodes) has the rules D1 to D12 and their proof. [Another entry](site-node.md) has the process around them.

## The decision

An owner needs the store for three things: to learn that it is still the owner (S6), to raise the ceilings that a successor will count (S7), and to start scheduled rules.
A site gets all three in advance. Its delegation excludes any other owner, its stored ceilings are the most that it could ever grant, and it continues the store's clock by its own.
The reconciler, the ledger and the allocator are the same code as at a controller. The price is that no silence can end a delegation.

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

Random schedules caught 17 of the first 29 mutations within 3,000 seeds. The other faults need an outage that outlasts a lease beside a second site, a rename or a restore, so each has a sequence in `site_sequences.go`.
Two guesses about those were wrong. A charger that moves to another depot does not need D11, because it is rewired only after its drain; a renamed depot does.
And a high reading does not need the mark on a clamped report, because the store has the readings itself; a charger that ignores its limits does.

## What is left

- **A takeover from a live site (D5, D7).** Native chargers could be fenced by a central owner while the site goes on. The model has it, and the code does not. It needs the delegation of single chargers, and the
  site could no longer release current by its own clock.
- **A closure forgets the site's sums.** A silent charger then counts at its stored ceilings, and can pause a neighbour. A site that stops while online could store exact records first.
- **An OCPP charger waits for the answer to its stop.** Until the link returns, its gateway must assume a vehicle, whose share stays unused. A durable outbox at the site would end that.
- **Slow vehicles under a tight offline limit.** With a `settle_seconds` of 10, a neighbour's fallback may still fill the limit when an OCPP lease is due. D4 then refuses the renewal.

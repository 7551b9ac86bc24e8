# A takeover from a site node that may still run

**This design was left out.** It is a new feature that needs new firmware, and no fix depends on it. Central controllers do not take over from a dead site node by themselves.
Commit 83837695 has its code, its simulation, its rules D5 and D7 in `docs/protocol.md`, and its figures in `docs/sites.md`. No release has had it, so its protocol fields were deleted. The rest of this entry describes that commit.

When a site's machine died, its vehicles stopped 16 to 29 s later, and stayed so until it returned or an admin attested that it was off.
The store cannot tell a dead site from one without its uplink, and such a site grants without asking. So a central owner must be safe beside it.

## Who pays for the doubt

| | The first design | Built |
|---|---|---|
| A reboot erases the fence | The site grants only to boots that it saw before a confirmation | The charger stores the takeover's epoch, and the site ignores a charger that shows one |
| The successor renews what the site takes for expired | The site releases only by the charger's own `Status` | The successor renews nothing that does not fit beside the maximums of all chargers that the site may still serve |
| Delegation | For each charger, withdrawn after a silent lease | For the depot, as before |
| Cost in an outage without any takeover | A rebooted charger stays at its fallback, and a silent one keeps its current | None |
| Cost in a takeover | Vehicles keep their limits, and may never rise | Vehicles are lowered by what the other chargers' maximums exceed their limits |
| Firmware | Unchanged | Stores 8 bytes more, and reports the end of its lease |

The first design was model-checked and not built. It charges every outage for a rare takeover. It also takes from the site the expiry on which D4, steps and readings rely, which that model does not have.

A successor that may only grant what fits has a deadlock: with one silent charger, every neighbour must be cut by 1 A, and no such cut fits before the others are acknowledged.
A cut that renews the lease is unsafe, because the site gives that lease's current away at its end. So the cut carries that end as a step, with the site's own steps, and a second grant renews.

## The model

A copy of the first design's model checker got these rules. It has two or three chargers, leases of one or two ticks, and no steps, readings or OCPP profiles.

| Result | Scenarios |
|---|---|
| No violation in a complete search | 9, with 70 million states: takeover, site-only, mixed, reorder, overlap, handback, restart, tree and second-increase |
| No violation in the first 40 million states | lowered-cap and second |
| Caught | All 7 mutations. A cut that outlasts the site's lease needs leases of two ticks, and survived with one |

## What the simulation found

| Finding | Change |
|---|---|
| The maximums of the site's chargers raised the depot's report on a total, which stopped vehicles in other depots | No such report. The store keeps what the depot held, as for a silent site |
| That report was then also missing when a base load rose, so the history understated a total's excess in 7 of 13,200 schedules | A metered depot withdraws its report |
| Fallbacks that fill the offline limit exactly prevented the takeover, in 6 of 1,650 schedules | Only the other chargers' maximums can prevent it |
| With `max_overload_seconds` and an offline limit of 100%, an offline site renewed leases within the overload. That needed no takeover | Such a limit counts as binding |

Random schedules missed a renewal without room, the rule that matters most, in 2,000 tries: the allocator's cuts hide it unless one is lost and another is not. A sequence that cuts each downlink just before or after the first grant finds it in 5.
The wait of 3 s for the others' answers looked useless too, until one charger of the story connected a second late.

## When to take over

- **Gateways keep the chargers that the store may need.** A charger that is sent away returns after 2 to 6 s, and the shortest lease has 5.7 s left at the takeover.
- **The offline limit holds throughout.** Lifting it once every charger has answered would be safe, but one dead charger prevents that in most depots, and status would need two cases.
- **Not after a long outage.** The first version took over whenever the chargers appeared. When an uplink returned, it could beat a restarted site to the store, which then dropped that site's spool: a session of 2.5 kWh was lost.
  Waiting 8 s for the site only narrowed that. The record store now [merges that energy](site-spool.md#reports-that-follow-another-owners), but not the events of the chargers that are taken over.
- **No backoff on the site's return.** Each further takeover needs 10 s of silence and most chargers again.

`TestSiteTakeoverPlanSchedules` combines takeovers with a charging plan. Its first 6,000 schedules found nothing.

# Leases and failover

## Problem

A cut can be lost and an owner can die or freeze at any point, and still no fuse may trip. The starting
measurements ruled out the two usual answers:

| Prior art | Behaviour | Consequence here |
|---|---|---|
| Doorman | Counts a cut when it is assigned; its own simulation reached 106% of capacity | A cut must count only once it is acknowledged |
| Doorman | A new master freezes allocation for one lease | 30 s, against a failover target of 800 ms |
| Kubernetes leader election | Takes 15 s and does not fence | The old owner must be harmless, not just unlikely |
| evcc, EVerest, WARP, openWB | Users report fuses tripped by lost cuts, by stale limits after a resume, and by reboots to full current | The fallback must be persisted, and never above the limit |

Two figures set the budget. A Raft commit took 1.6 to 3.3 ms at the median. One TLS frame to each of 60,000
chargers, with its acknowledgement, took 143 to 203 ms. So fencing a whole fleet costs a fifth of a second,
and a write for each renewal (about 7,000 a second) would more than double the log for nothing.

## Choice

Leases run on the charger's clock from an anchor, ceilings in the store bound what a predecessor may have
granted, and a fence replaces each ceiling with the truth. `docs/protocol.md` has the rules and the argument.
Within that design, these points were open.

**Confirmations share the change stream.** The first sketch had a ReadIndex call for each depot that returned
the depot's revision, which the owner then had to wait for. That is 4,000 calls a second and a second
synchronization point. Putting the answer into the ordered stream makes both go away: when it arrives, every
earlier change has been applied, the revocation of an epoch included. One round covers all of a controller's
depots and doubles as its heartbeat. A stalled stream stops renewals by construction.

**A topology change is a new epoch.** Changing the tree under a live ledger needs code to move reservations
between counters, and it would be the least exercised code in the system. A takeover already rebuilds
everything safely and changes no limit, so topology changes use it. The price is one fence for each charger of
the depot, and that a cut-off charger's ceiling is held for a fresh 30 s. "Drained" needs no message either: it
is a stored ceiling of 0.

**The store keeps the allocator's inputs, not only its output.** A successor that knows only targets cannot
allocate until every charger has reported, and a partial view changes limits. Waiting for all reports was
rejected, because one offline charger would add the 1 s acknowledgement timeout to every takeover. Demand and
responsiveness are now part of each record, so the first allocation equals the predecessor's last one. They
change about 133 times a second at peak, and most of those changes need a ceiling write anyway.

**Grants are addressed to connections.** Routing by charger id looked natural, but two devices with one id and
equal boot counters would both accept the grant. The owner checks the device key once, when the gateway
attaches the connection.

**A resend is a new sequence.** Resending the same sequence leaves the owner unable to tell a late answer from
a prompt answer to the resend, and "unresponsive until an answer is on time" needs exactly that. The ledger drops
a reservation that a newer one covers, so resends do not accumulate.

**A dead downlink needed one more rule.** A charger that acknowledges nothing gets no later expiry. Taken
literally, that strands it: once its lease is over, every grant to it has already expired on arrival, so it can
never acknowledge again. A grant at or below the fallback holds nothing extra, so it may carry a fresh expiry,
and it serves as the probe.

**Renewals are spread.** Renewing on every second periodic `Status` keeps all chargers in the phase in which they
connected or were fenced, which would be 30,000 grants at once every 10 s. Each renewal now falls at random 9 to
14 s after its anchor. That leaves at least 15 s, and a move away from a frozen gateway takes at most 10.

## Where the first implementation was wrong

The rules held; four mistakes were in how the reconciler applied them. Three share a cause: a grant at or below
the ledger's exposure needs no headroom, so an exposure that is counted too *high* is not always safe. It lets
an increase pass for a cut while a lowered cap is pending.

| Counterexample | Found by | Fix |
|---|---|---|
| A fence was answered after the inherited ceiling had expired and its current was given away. The report revived the lease, and a renewal exceeded an enforced cap. | Deterministic simulation | A report cannot raise the exposure above its fallback (`2bb8963`) |
| During a store outage a charger fell from 80 to 6 A and said so, but without confirmations the ledger kept 80. After the outage, 26 A went out as a cut and took the sum to 1,209 A under a new cap of 1,200. | `chaos`, scenario `majority-loss` | A reported expiry shrinks the reservation (`1582186`) |
| The same for a silent charger, in the 100 ms between a confirmation and the next timer scan: 35 A under a new cap of 30. | Review of the previous fix | Leases expire before every grant |
| A resend put the full target on the probe's fresh anchor, so a dead downlink held its current for three leases. | End-to-end test | The probe's anchor never carries more than the fallback (`dc825b3`) |

A fifth gap was in the design: a controller that reached the store but no gateway kept its depots, and 1,648
healthy leases expired. Such a controller now hands its depots over after 3 s.

## A cap that is lowered during a takeover

The design lets an unfenced ceiling cause cuts once the fence is overdue, or when a newly lowered cap requires them. Only the first was built. So the other chargers were cut for a silent one after
1.1 s, and [never](independent-check.md) while epochs followed each other within a second. No promise was broken, since the cap was not reported as `enforced`, but it was a fault against the design.

Cutting at once was not built. At the start of an epoch every charger counts at its ceiling, slack included, so the first ones to answer would be cut for all the others. Instead the fence is overdue
300 ms into the epoch if the charger is under a cap that was lowered in this epoch and does not hold. The charger is then stored as unresponsive, so later epochs do not wait again.

| `failover`, `cellular`, 42 s, seeds 501 to 503, p99 in ms | Convergence | Safety cut | Plug-to-limit |
|---|---|---|---|
| Before | 477, 545, 545 | 285, 387, 389 | 650, 607, 837 |
| **Any lowered cap** | 488, 583, 501 | 280, 405, 341 | 725, 700, 714 |
| Safety caps only, two runs | 721, 534 | 375, 329 | 1,042, 601 |

The first two rows alternated, on a shared machine, and show no cost above the noise. The third row's first run overlapped with a chaos run. `chaos --scenario rolling-restart --network cellular --seed 825` changed no
limit of an idle depot in 17 restarts.

The full second remains for a cap that is already in the new owner's first snapshot, which cannot tell that it is new, and for one that arrives in an epoch of less than 300 ms. Further epochs can still restart it then.
Closing that gap needs the age of a fence in the stored record.

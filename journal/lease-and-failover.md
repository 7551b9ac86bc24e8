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

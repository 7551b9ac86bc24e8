# OCPP behind the same grant authority

## Problem

No charger on the market speaks the native protocol. OCPP has no lease, no sequence number, no boot id and no
fence, and its only clock is a time of day that the server sets. The starting design encoded a lease as two stacked
profiles, and had been checked in a model without the real reconciler. `docs/ocpp.md` has the result.

## Where the work is done

The gateway's session turns a `Grant` into `SetChargingProfile` and the replies into a `Status`, so the router and the
relay stream did not change. A second delivery machine in the controller knows what that `Status` can prove. Separate relay
messages would have kept the OCPP fields out of `charger.proto`, at the price of a second type in the router, the outbox and the path selection.

## Corrections to the starting design

| Starting design | Now | Why |
|---|---|---|
| A new owner fences each charger, and the gateway answers after a new clock reading. | No fence. | An accepted grant orders itself after all earlier ones, so it can replace the ceiling. A fence only saved a flash write, and on a new connection it could report nothing. |
| Stored ceilings have 4 A of slack. | None for OCPP. | After a takeover on a new connection the limit is unknown, so a grant needs headroom for all of it. With slack on every charger there is none, and the first to answer would go to 0 A. Every increase now waits for a write. |
| Setup writes the guard, then clears the higher levels. | Lease, guard, then one clear for each level. | A model with one stack level would have kept the guard and rejected the lease, and so never charged. Clearing the whole purpose is one call, but leaves the charger unlimited until the next. |
| `uncontrolled` is a fixed load. | It also gets profiles, and its hardware maximum must fit the ratings. | A fire cap should reach every charger. Without the check, ten default chargers overdraw a 200 A circuit. |
| `acknowledged` has an endless hold. | Its limit is its fallback in the ledger and the store. | A successor, or an edit to `leased`, would have shortened the hold. |
| The lease is a setting. | An edit that shortens it raises the stored fallback ceiling to the limit ceiling. | A successor would hold a 300 s profile for 93 s. |
| Message ids are random. | The CSMS's calls get ids of the session, and a grant's id is its `(epoch, sequence, rule version)`. | A late reply to the CSMS still cannot pass for an acceptance, and a charger's log can be matched with a history. |
| A call of the CSMS blocks ours for 10 s. | 500 ms. | It would otherwise delay a safety cut past P6. |
| A list of refused upstream calls. | A list of relayed ones. | Vendors add calls and keys. |
| A changed firmware or `NotSupported` needs an admin's reset. | The topology names the firmware, and a new setup restores trust. | No further stored state or command is needed. |
| The serial number is part of the device, and a renewed key is rebound. | Only the key or password. | A reconnect without a boot shows no serial number. `SignCertificate` is rejected, so a new key needs a retirement. |

Two more ideas were dropped before they were built. Deriving "is configured" from a fallback ceiling below the hardware maximum needs no
stored field, but fails when an edit raises that maximum. Deriving passwords from the gateways' ticket secret needs no file, but that secret rotates.

## An outage of the CSMS

A diskless gateway cannot acknowledge a billing message, and a charger drops one after a few errors or timeouts. Closing the charger's connection for the
whole outage keeps the message but ends the lease. So the gateway leaves the call unanswered, goes on sending its own, and closes after 20 s. The cost is
one connection and one flash write every 20 s or so, for each charger with a message waiting. That lost messages with libocpp, and [was replaced](ocpp-quirks.md#an-outage-of-the-csms).

## What OCPP cannot tell

A station says whether a vehicle wants current, not how much. A session's energy is the meter's register less its value at the start, which is sent once. A new
connection therefore counts from its first sample, and the owner adds what it knew. If the start never reached the owner, the energy stays too low,
which affects only who is paused first. The workloads give OCPP vehicles no energy for that reason: the verifier could not know which order to expect.

## What the simulation found

59,000 schedules (2,250 simulated hours) passed after these fixes, and all 16 mutations violate P1, P3 or P5.

- An edit that shortened the lease repeated the setup. A charger that failed those writes lost both profiles.
- Current was released before the setup was stored, so a successor repeated the setup on a charger whose current had gone to others.
- The limit that a long-dead connection had reported passed for the one in force.

Later runs of several million schedules left 20 failures of OCPP chargers. They had these causes:

| Cause | Seeds | Fix |
|---|---|---|
| An abandoned connection had the higher id, because its gateway's clock was ahead. | 3 | Connections are ordered by id plus the time up to which the charger has answered calls. The arrival of a message would not do, because a stalled link delivers it late. |
| A charger with an unknown limit waited a lease for headroom that a neighbour could spare, and was then sent 0 A. | 2 | After 3 s, the neighbours are lowered as far as that pauses none. |
| Standby current was withdrawn before the new connection had reported its vehicle. | 2 | The gateway asks first, and a queued start counts as a vehicle. |
| With over five starts, a cap shared the horizon of an earlier one. That is harmless only for a charger that steps just before a start. | 2 | Up to five more horizons within the step lead. |
| A confirmation took 6 s, so a step seemed imminent 6 s early. | 1 | The grant waits for the next confirmation. |
| A new owner ignored the handover of a connection that it had not used yet. | 1 | The store has the handover's connection, and only earlier ones are ignored. |
| Two failed writes deleted both profiles. | 1 | [The guard is written first.](ocpp-quirks.md#trust) |
| The oracle expected what no owner can know: a vehicle whose report waits in the charger (4), a limit during an unconfirmed restore (2), or a stop that never reached the store (2). | 8 | The oracle was corrected. These remain [known faults](../docs/known-faults.md). |

The limit in `GetCompositeSchedule` would have settled the second row without any cut. It is not used, because P1 would then depend on a value that many models compute wrongly.
Any change to a session's messages shifts the schedule's random latencies, so several seeds passed before their cause was fixed. The corrected oracle was therefore also run against the old product.

The next four million schedules had eight more:

- A step from the reading that a gateway hands to a new owner was due at once. Correcting it after the next reading, the first fix, came too late. The new owner now asks for a reading first, unless it must cut.
- An answer time that included an outage made a step imminent 15 s early.
- Under a pending cap, two chargers with unknown limits were stopped just before a write or an acknowledgement made room. Such a stop now waits 250 ms.
  Waiting for slow neighbours too was not built: among OCPP chargers alone, it would delay the cap and save no stop.
- Three stopped sessions were not resumed. The stored veto was that of an earlier vehicle, or the owner had ended its refusal before the report of the stop arrived.
- A charger was called unreachable while its gateway was collecting the answer to a probe.

Five million more had six. Two were the oracle's. Twice the gateway did not recognize its own stop, which a stalled link or the charger's queue had delayed by over 15 s.
One Status of a long-dead connection arrived during a reconnect, and one live connection needed 10 s to overtake an abandoned one. An extra reading after 2 s now does that.

## Independent clients

MicroOcpp 1.2.0 and libocpp 0.31.1 shared a 40 A circuit of `dev` over 1.6J, both `leased` for 30 s with a fallback of 6 A. MicroOcpp's limit drove a simulated
vehicle, through a bridge to npm's `ws`. libocpp used its own TLS, and its figure is its composite schedule. Version 2.0.1 has met only `ocpp-rpc`.

| Experiment | MicroOcpp | libocpp |
|---|---|---|
| Cuts, also after killing a gateway and each controller | Followed; each was `enforced` within 1.7 s | Followed |
| Link lost for 72 s | 6 A after 19 s; the other rose after 56 s | 6 A after 16 s; the other rose after 53 s |
| Link back | 20 A each after 3 s | Its example program did not reconnect after its own pong timeout |
| Process killed and restarted | **32 A for 0.3 s** under a lower limit, in one of two runs | Kept its limit |
| The same without a link | **32 A, and a sum of 52 A** | Kept its limit |

Outside those reboots and the first setup, the sum never exceeded the cap. MicroOcpp resumes a transaction with its clock in 1970, before the guard starts, so it breaks A3.
That changed `charger qualify`: a `Reset` ends the transaction first and hides this, so the command asks for a power cut, withholds its replies, and reads the energy register.
It gives MicroOcpp `uncontrolled` (251 Wh where 75 Wh were allowed), and `leased` once the firmware draws nothing with an unset clock.

The runs also found two bugs in the gateway. libocpp fell silent after a call that preceded its `BootNotification`, which cost 15 s; the first call now waits 500 ms.
MicroOcpp sent a status stamped 1970 after the current one, which paused its vehicle; such a status is now ignored.

## Figures

60,000 OCPP 1.6 chargers with 30 s leases, the peak workload for 25 s, three runs on 32 cores at `cb5512d` and `4c5271a`. None had a violation, an expiry or a failed write.

| | Target | No delay | Cellular |
|---|---|---|---|
| Convergence, p99 | 30 ms; cellular 450 ms | 27, **62**, 15 ms | 445, **522**, **450.3** ms |
| Servers | 10 cores | 8.0, 6.9, 6.3 | 9.1, 9.1, 8.1 |

The gateways use about 60 KiB for each charger. The cause of the slow runs is not known.

## Faults on a mixed fleet

All runs are `chaos --protocol mixed --scale 0.02`, with 1,835 chargers, on a shared 32-core machine with a load of 40 to 230.
The first seven injected 350 faults. None violated P1, P2, P3 or P5, but five failed.

**Slow chargers** (seeds 11, 12, 22 and 24). `slow-chargers` delays each call by up to 14 s, and O2 allowed 10 s. That timeout protects no promise: order comes from A1, and
O4's hold runs from the anchor's arrival. It only frees a connection on which a call was lost. It is now a third of the lease, at most 30 s, and 30 s before the first grant.
That cannot save a 30 s lease, whose profile lasts 27 s: a renewal is a reading and a write, 28 s in a row. Extrapolating anchors instead of reading them would leave a margin of
0.5 s and no time for any reading, so it was not built. The test was replaced: one idle depot has 84 s leases and the full delay, and the others keep 30 s and get up to 5 s.
The scenario then passed on the same four seeds, with 18 faults and no expiry.

**Scheduled caps.** `--scenario scheduled-cap --seed 23` reproduced the slow P4, with a p99 of 11.2 s. With the early step of O4 in the reference it is 41 ms.
Modelling the step exposed a bug. Budgets followed demand only from 45 s before a start, and an OCPP charger steps 65 s before it, so it went to its fallback before even the mildest cap.
Budgets now follow demand from 30 s before the step. `scheduled_caps` is checked above `leased` and `acknowledged` chargers.

**Expiries in `restart-all`** (seed 24). The three expiries were not reproduced, so their cause is inferred. Each reading postponed the next by a whole period, so after a probe a renewal came
up to 18 s after its anchor. Counting the period from the latest grant's anchor at each reading was not enough: one run still replaced a lease with 10.7 s left, because an increase had used
an anchor older than the probe's. Each grant now advances the reading too. This is rare: in 20,000 renewals amid takeovers, the least reserve was 16 s both before and after.

**A cut in `restart-all`** (seed 9101). The first OCPP charger to reconnect waited 1 s for headroom (O5), and went from 16 A to 12 A for 0.5 s while its neighbours were in their backoff.
It now waits 3 s if its gateway has changed too. The scenario then passed 20 times, on seeds 24 and 9101.

**A repeated setup**, found by reading the code. An owner that had lost trust in a charger rewrote the guard before the store knew. If that write and a lease's failed, a successor
counted a charger without profiles at its limit. The setup now waits for the store. The simulation never withdraws trust, so a test of the reconciler covers this. The owner itself counts
the hardware maximum at once, but the setup does not wait until the neighbours have made room for it.

| Seeds | Faults | P1 to P5, P8 | Failed expectations |
|---|---|---|---|
| 9101 to 9105, before the last two fixes | 201 | No violation | The cut above. P7 at 1,042 ms, where an election took 1.03 s. |
| 9201 to 9206 | 224 | No violation | P7 at 1,225 and 1,275 ms in seed 9205, after pauses of a controller and of the store leader. 224 expiries, with their limit changes, in seed 9203. |

In the first of those P7 misses, the store took 0.97 s to time the controller out. In seed 9203, `restart-all` followed `abuse`, the stores took 8.5 s from their start to a leader, and
104 of the expired leases were native. The load may explain all four, but that is not shown, and a slow replay of the `abuse` entries is not ruled out. No run has been repeated on an idle machine.

## Which profile to write first after a restore

A failed write deletes the profile that it replaces, and a restore can lose which one that was. The lease first is unsafe if the guard is gone, and the guard first if the lease is gone.
A reading of 0 A does not tell the two apart. So a temporary guard at stack level 2, which replaces neither, comes first.
With the guard first, 283 of 500 directed schedules exceeded an enforced cap. With the temporary guard, none of 3,000 did. A model with only two levels has no such order.
At first only the setup removed it. A second restore, of a complete backup, needs no setup, and so left a charger at 0 A indefinitely.
A mark in the handover would be lost in the same restore. So each connection without evidence against a temporary guard sends one clear after its first lease above 0 A.

### A model with two stack levels

It has no free slot, and MicroOcpp's source shows that a failed write empties the slot of its purpose and level, whatever its id. So no order of writes is safe in both states.
These options were reasoned through. `GetChargingProfiles` and the last were built:

| Option | Verdict |
|---|---|
| A temporary guard with a new id at level 1 | It would pass the simulator, which deletes by id, and fail on MicroOcpp. |
| A temporary `TxDefaultProfile` | The CSMS's transaction profiles override it, it replaces the CSMS's default at its level, and no reading of the station need show it. |
| A guard of 0.1 A, so that a reading tells it from the lease | Firmware that rounds up to 6 A would charge under the guard. |
| `GetChargingProfiles` | It answers the question, but only in 2.0.1, where [it is used](bugs/restore-rewrites-only-profile.md). |
| No write until an admin decides | Every idle charger of such a model would stay at 0 A after each restore. |
| The lease first | Chosen. A charging station gets 864 leases a day and a guard only after some reboots, so failing flash almost always deletes the lease. The fault now needs a failed write of the guard that the restore has lost. |

## A session without an id

While neither the CSMS nor the outbox takes a `StartTransaction`, a 1.6 session has no id for a remote stop. Answering the start would give it one, but the charger would then forget a message that nothing durable holds.
A copy in the handover is the design that the outbox replaced, and needs the store majority whose loss usually causes this state. So the start stays in the charger.
MicroOcpp's source matches a remote stop against its provisional id -1, so the gateway now sends that first. libocpp has no provisional id. A charger without one that also ignores an unlock, a change of availability and a reset still runs.

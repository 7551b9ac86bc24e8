# Failures of random schedules that stay open

All were found by the deterministic simulation, run by a model. The causes come from their traces, and none was reproduced on real processes.
A seed that still fails is an expected failure of `TestKnownFailures`. A change of timing makes many pass, so `TestKnownFaults` has sequences for the most frequent causes.
[Earlier seeds](open-controller-faults.md#needless-stops) have their own table.

| Cause | Seeds | Why it stays |
|---|---|---|
| A step to 0 A stays before a restore is confirmed, although there is room at its start. | 13000038005, 14300011011, 21000010794, 21000211129, 21000256971, 21000310134, 21000338652, 31000121336, 31000130105, 31000200788, 31000220050, 33400000699, 34000040907, 34000054573, 34000071286, 34000111133, 34000128622, 87354062972, 87354111024, 87354111881, 89229047743, 120000800824, 120001800578, 120002000661, 120002600972, 120004004358 | The step may be all that is left of a lost cap (S15). A cap of the backup with the same start proves nothing, because a lost write may have lowered it. |
| A worst-case share of 0 A cannot rise before a restore is confirmed, and a meter stops. | 37380, 44845, 50989, 14200006276, 14200006403, 21000001435, 21000071635, 21000150780, 21000230705, 21000350448, 31000122389, 31000232663, 34000021536, 34000121217, 34000210418, 120000100258, 120001000957, 120001600784; after a reset of the reading 87354039809, and after a leader change 89229047765 | A higher share is an increase under a rating that the backup may lack (S15). |
| A meter stops just after a restore, before the charger has shown its share. | 3544012192 | Any grant above its fallback could raise that share (S17). |
| A device is retired before a restore is confirmed, and its maximum takes a whole total. | 21000070462 | The restore may have lost its replacement. |
| After a takeover or restore, a silent or slow neighbour counts at its stored ceiling. | 7712350325, 21000171548, 21000259160, 31000193802, 31000230713, 31001203637, 87354221235 | It looks the same as one that draws that ceiling. The planner's path was not traced for the second and the fourth. |
| An OCPP clock steps forward by 40 s, 0.2 s after its correction, and so counts as stuck. | 31000131821 | The gateway corrects a clock once a minute. No fix was tried. |
| A cap loses `secured` within 11 s of a metered start, because writes are lost or a charger is cut off. | 3512050529, 21000261396, 87354200723 | [The attempted fix exceeds caps](takeover-withdraws-secured.md#what-remains). |
| A successor's clock has stalled between two confirmations by different leaders, so a cap loses `secured`. | 34000049788, 34000083731, 87354022339, 87354171530, 87354180770, 87354190667, 92000002096, 120000002441, 120000302243 | The new leader's clock may be ahead by as much, and [the attempted fix exceeds caps](takeover-withdraws-secured.md#what-remains). |
| A step back of the store's clock ends the readings while a vehicle's worst-case share is 0 A. | 55200, 31001103012, 34000133020, 87354000640, 87354150208, 87354161624, 87354191844, 120001003736, 120002900288, 120003901160 | It is the cost of [a fix for P1](stall-and-step-back-prolong-reading.md). For a step under a minute, the next reading had the same effect before. |
| A deposed owner takes a charger for silent and stops it as its reading ends, before a restore is confirmed. | 27254 | Not traced further. |
| A device is retired before a restore is confirmed, and the history counts its maximum as an excess of 2 A for 0.1 s. | 34000070065 | No fix was tried. |
| A gateway stops the session of a charger that rejects profiles, and the end is reported on the next connection, under another epoch. The session is never resumed. | 34000165531 | Presuming the gateway's own stop on 2.0.1 too, as `applyHandover` does on 1.6, passes the seed. It could resume a session that the CSMS has stopped, so it was dropped. |
| A successor's clock has stalled under one leader, for under 10% of the time between two confirmations. | 85786006372, 85786012075 | [It looks like a slew of the store's clock](takeover-withdraws-secured.md#what-remains). |
| A charger that takes 9 to 11 s to apply a grant discards those with `requires_idle` as its vehicle arrives. They were also its renewals, so its lease expires just before the next is in force. | 87354091667, 87354128801 | A discarded grant cannot renew the higher limit before it, whose reservation ends earlier (S1). No fix was tried. |
| Two answers in a row take over 10 s, so the charger counts as that slow. Its owner takes a step to 0 A for passed 10 s early, and starts the minimum pause. | 87354243938, 120001601995 | A charger that is that slow has stopped by then. No fix was tried. |
| A neighbour unplugs 15 s before a scheduled cap, and the charger takes 10 s to apply its higher step. | 91000001858 | A step rises only once the neighbour's is confirmed lower (S14). |
| A meter stops just after a takeover beside a silent charger, and a share of 0 A is not raised in time. | 87354144514, 120004500788 | Not traced further. |
| A lease that ends with the readings runs out while meters stop amid takeovers. | 120003900803 | Not traced further. |
| An overdrawing charger counts at its former `max_amps`, and the oracle at the lowered one. | 34000236332 | That is [deliberate](lower-max-amps-frees-overdrawn-current.md). |
| The oracle is wrong: it gives a silent charger one current for now and for after the readings. This one counts at its fallback ceiling of 6 A now, and at its stored step of 0 A then, so its neighbour rightly holds 6/6 A. | 95348015183 | The limits fit the budget in both cases. One seed did not justify a wider oracle. |
| Not traced. | 95348024903, 95348049682, 95348057396, 95348067139, 95348105747, 95348141296, 95348168879, 95348171861, 95348204685, 95348210412 | The final sweep found them too late. |
| A vehicle takes a step to 0 A that it has held since a restore, 0.1 s after the confirmation. | 138000007746 | It is the first row's cause, which the known faults have as a step that is held during a restore. The seed fails since grants have `forbids_increase` before the confirmation. How that changes its schedule was not traced. |
| A successor counts a silent charger's steps as 3 s late, in a schedule with stalled controller clocks and changes of the store's leader, so a cap loses `secured`. | 137000001494 | The known faults have that loss after a stall. The seed fails since the fix of a total's first division beside a metered depot, which does not touch step delays. How that changes its schedule was not traced. |
| Not traced. In each, the charger drops to 0 A by itself while its owner's target is 16 A. The second follows a restore. | 9101828, 71003405 | Sweeps of later fixes found them. |
| Not traced. They also fail at 4aef58f. | 710003126, 131000019112, 132000014611, 132000016357, 133000003731, 133000003863, 134000001736, 135000003624, 135000015888, 135000016975, 139000000777, 139000001224 | Sweeps of later fixes found them. |
| Not traced. In one, a successor after a restore counts a conforming charger as overdrawing. In another, an OCPP vehicle stays at 0 A after the last fault. Both also fail at 4aef58f. | The seeds from 223208000000 and from 213288000000 | The last two sweeps found them. |
| The oracle is wrong: a preferred vehicle takes the current. It lacks the case of a silent neighbour at its step, and of one that its increase interval holds at 0 A. | 3513002414, 21000350703 | Two seeds did not justify a wider exemption. |

## The arguments against fixing needless stops

An independent review, run by a model, argued from reading that most cannot be fixed safely.

| Argument | Result |
|---|---|
| A demand changes within the last round trip, and the owner has the same messages either way. | It holds for the owner. Only the charger can tell, which `requires_idle` uses. |
| A silent charger's draw or wiring is unknown. | It holds, but not for the [first division of a total](first-division-adds-phases.md), whose bound was needlessly high. |
| A stall looks like a jump. | Wrong under one leader, whose monotonic clock is a third one (`clock_id`). It holds across an election. |
| Slow looks like dead under a pending cap, and a longer timeout misses P4. | P4 assumes responsive chargers, so this is a choice: a longer timeout would leave the cap exceeded for longer beside a dead charger. A stop that was sent cannot be recalled. |
| A charger cannot follow a reading of 10 s. | It holds (S17). |
| The device or the CSMS is at fault. | It holds, except for the minute between two corrections of a clock. |
| The stop precedes its record. | It holds: a safety stop must not wait for the store, and a restore loses the record in any case. |
| The lease is too short. | It holds (P5). |

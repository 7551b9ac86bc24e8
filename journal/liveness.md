# Slow, late and silent chargers

## Problem

A charger was unresponsive from 1 s after a frame until it answered one on time. With an apply delay of 1.1 s it never did, and its van stayed at 0 A.
The same second was too long on a fast link: a safety cap waited 1,036 ms for one silent charger, and a curtailment 3.1 s for 30% of them.

## Telling slow from silent

| Option | Verdict |
|---|---|
| A receipt field in `Status` | Doubles the frames of every slow grant, and does nothing for released firmware. |
| A fixed timeout of 15 s | A curtailment that must pause vehicles for a silent charger waits that long. |
| Learn each charger's answer time | Wrong the first time, which is when a neighbour would be stopped. |
| **Repeat the same frame** | Released firmware discards it and answers at once, even while it applies the first copy. |

The learned answer time is still used, to spare a known slow charger the repetitions. An answer after a repetition may include a loss, so the next
one replaces it instead of being averaged with it.

A link that suddenly takes seconds looks like silence until its first answer. No rule can tell them apart, so under a pending cap a neighbour can be paused for that long.

## Covering

A late charger keeps its target. Prompt neighbours are lowered for it only while a cap or an arriving vehicle waits, and only to their minimum unless a safety cap
is exceeded. Lowering them for any waiting increase would take current from one vehicle to give it to another, at two grants each. Slow neighbours
never cover, since their cuts would be no sooner.

## Timeouts under a pending cap

The timeout is six typical round trips, at least 60 ms. The risk is a fleet-wide cut, in which one gateway's queue is 100 ms behind the others and
all its chargers look silent. So the short timeout needs an answer to a later frame through the same gateway; without one it is 150 ms, or 500 ms in a congested depot.

The 3.1 s were a cascade: each round of pauses met another silent charger. Now the first late charger makes the owner probe all others under that cap.

| Scenario, 10 ms steps | `f5d0639` | First version | Now |
|---|---|---|---|
| Safety cap, one of three silent | 1,036 ms on processes | 70 ms | 70 ms |
| Curtailment, three of ten silent | 3.1 s on processes | 390 ms | 150 ms |

The first version restarted a probed charger's timers when it then got a cut. It also made a new slow charger wait 20 s instead of 11 s for its first current,
because it extended no lease while the previous extension was over 1 s old.

## Needless stops in two million schedules

Two runs of a million schedules had 32 failures of P8 or P4 without meters or totals. Most stops had one of two causes: a grant of 0 A was sent or
repeated although the target was higher, or a healthy charger was taken for silent.

| Fault | Fix |
|---|---|
| A stop that a silent charger had lost or discarded was sent again after its reason had gone. | The owner remembers the anchor of the lease that is still held, and takes the stop back from it. That extends no hold. |
| Only 0 A was allowed until an acknowledgement or a stored ceiling arrived, and was sent. | The grant waits, unless a safety cap or a late cut needs it. |
| After a stall of the owner's clock, a lease ended long before its stored hold. The next grant waited for a write that only its own answer causes. | Such a charger is offered its fallback, which it can answer. |
| A deposed owner took the chargers of a gateway that had switched to its successor for disconnected, and paused vehicles through another gateway. | A gateway reports no detachment to a deposed owner. |
| A charger that drained slowly in another depot counted as silent, because it cannot be sent a repetition. | It has 15 s, in which neighbours are lowered but not paused. |
| A new owner applied the round trips of fast chargers to a link of 2.2 s. | Outside the safety tier, the first answer may take 3 s. |
| An unanswered renewal made its charger late as soon as a safety cap arrived. | The short timeout runs only from a cut, a fence or a probe. |
| A clock jump made a silent charger's step 90 ms late, and its neighbours were paused for that long. | Up to 11 s, the step counts like a slow cut. |
| Slow firmware without steps answered a fence at once, so its cut left too late for the end of its shortened lease. | The first grant's answer time replaces that of the fence. |
| An OCPP charger's stop was held back by four conditions, of which one never ended and none covered a retry after refusals. | One wait of one lease. |
| An increase interval held an arriving vehicle at the 0 A of a withdrawal. | That arrival ends the interval. |
| The gateway took the end of a transaction that it had stopped for the driver's, after a late status, a repeated report or a stalled link. | A start proves a vehicle, an end keeps its first time, and a stop dates from its acceptance. |

The first fix for the first row covered only a discarded withdrawal, and a later seed had the same fault with an ordinary stop. The first fix for the
fifth row also delayed the lowering of the neighbours by 15 s, which its own test showed.

A vehicle that would have settled before a start kept its step ceiling until it had, which stopped a neighbour at its earlier step. Simply leaving such
reservations out of the later exposure broke a secured cap once in the next run, and withdrew six: the end of the settling is by the owner's clock, which may have
stalled. They are now left out only after a confirmation that was requested after the acknowledgement, as with an anchor.

These remain too. A link whose round trip is above 3 s still looks silent to a new owner. And a successor pauses a vehicle at the start
of a cap if a silent charger's stored step ceiling leaves no room, although that charger may really draw less. The simulation also still finds these:


## Slow chargers in later runs

Later runs left 13 failures of P8 that needed no meter, total or OCPP charger. Seven involved a slow charger. The four lease expiries looked like
one fault, a budget of 11 s that was too tight. That guess was wrong: in each, the owner had sent no grant that could renew the lease.

| Fault | Fix |
|---|---|
| A successor's first grant withdrew standby current. A vehicle voided it 6 s later, and with it the only renewal. | A slow charger's inherited lease is renewed first. The withdrawal follows at the next scan, within 100 ms. |
| The owner awaited the answer to a voided grant for over 15 s, and then refused to extend the lease. | The wait starts again with the next grant. That happens once, so a dead downlink still frees its current. |
| A grant of 0 A was held back for 20 s, for a vehicle whose minimum was above its limit. | Only a running vehicle is protected. |
| A slow charger with a dead downlink stayed late for 30 s, because its periodic `Status` passed for an answer. An arriving vehicle waited meanwhile. | A periodic `Status` answers no repetition that is over 2 s old. In the scenario the vehicle starts after 11 s. |
| After a stall of 4 s, the owner timed a step from a `Status` from before the stall, and so 4 s early. | After a jump of over 500 ms it probes first. A cut does not wait for that, and nor does a late charger. |
| Slow firmware without steps could not answer a fence and a grant before its shortened lease ended. | If it has no fallback, its first grant has the steps of the next 15 s as its limit, unless they stop the vehicle. Doing so only after a slow fence missed a charger with no grant pending. |
| A successor saw a slow charger pass through the predecessor's stop, and began a minimum pause. | Only a fenced charger's report ends a run. |
| The stored targets of silent chargers were a second old and added up to more than a rating. The targets for a start then stopped a vehicle. | A cap that is known to hold is left out of those targets, as it was of the present ones. |

The traces also showed a fault that no oracle checks. A `Status` that awaits an echo counted as a new connection, so the owner repeated its latest frame. A fence
echoes nothing and is answered at once, so the two went on at the rate of the round trip. On processes, with an apply delay of 11 s and an unplugging just after a takeover,
the owner sent 4,871 frames in 17 s, and the lease expired as in the first row. Now it sends 16, and the lease continues.

Three more failures were the oracle's. It assumed that counting a stored ceiling on more fuses can only leave less room, but that can pause a preferred vehicle
and so admit another. And it missed a minimum that rose above a cut on its way.

One remains, as a scenario in `needless_stops.txt` (once seed 12005331). A stall of 300 ms may have been a jump, so a silent charger's step may be that late. A successor
then has only its limit ceiling for the start, and cannot raise the step of a neighbour whose vehicle has arrived since. Ignoring a short delay
broke a secured cap in an earlier run. The oracle accepts this stop, and it is a [known fault](../docs/known-faults.md).

The next four runs, of two to three million schedules each, found these. The first is a regression of the third row above.

| Fault | Fix |
|---|---|
| A vehicle's minimum rose above a cut on its way. It was sent 0 A, which overtook the cut. | The vehicle counts as running until that cut is in force. |
| After a jump, a late step counted at its exposure for the others' targets, but at its limit ceiling for their headroom. | Both use the exposure, as `secured` does. |
| The unreleased current of a passed step let a floor displace a running vehicle. | The chargers on that circuit then keep their limits. |
| A charger that drained in another depot was silent for the sake of a rating, which paused a vehicle for a utility cap. | A timeout of 3 s failed beside a settling neighbour. It now stays late, and slow chargers cover for it too. |
| A lease was timed for renewal while its charger's answer time was unknown. | The renewal moves forward with the first slow answer, and precedes a withdrawal. |
| After its apply delay was shortened, the reference charger commanded a withdrawn stop again. | It commands only its newest grant. |
| A late charger held the step ceiling that an arriving vehicle needed. | The prompt chargers' steps cover for it, as their present limits do. |
| One outage made two answers slow, so firmware without steps was sent its stop 12 s early. | A stop that the shortened lease already ensures is not sent ahead. |
| A confirmation took 6 s while the store had no majority, so a step that was timed by it came 6 s early. | The next confirmation causes a new grant. |

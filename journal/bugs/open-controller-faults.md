# Faults of the controller that stay open

All were found by the deterministic simulation or by independent tests and reviews, each run by a model. The ends of the named seeds' traces were read.
The expected failures are those seeds, the files `known_faults*_test.go` in `reconciler`, and its two tests named `TestKnownFault`.

## Exceeded caps

| Fault | Attempt or argument | Expected failure |
|---|---|---|
| An `acknowledged` charger takes its step late | [The cap reads neither `secured` nor `enforced`](untrusted-step-reads-enforced.md). A first attempt let the ledger ignore such steps. In 3,000 OCPP schedules, 31 then lost a `secured` that had been reported, because the charger's limit may rise again before the start, and 3 missed P4. | `TestHistoryReliesOnNoStepOfAnUntrustedClock` |
| A jump during a takeover makes a scheduled cap read `enforced` | [Fixed unless both the controller and the store's leader are new](jump-during-takeover.md). Neither can then tell the jump from elapsed time, and the cut-off charger exceeds the cap in any case. Distrusting every inherited step would withdraw each secured cap at its start after a takeover. | `TestScheduledCapIsNotEnforcedByAStepThatAMissedJumpHasPassed` |
| A limit rises under a pending cap | [Fixed for firmware that follows `forbids_increase`](lost-increase-rises-under-pending-cap.md). With other firmware, the owner cannot tell a lost start from a lost acknowledgement, and 0 A would stop the vehicle in the second case. An expiry that the charger has not reported is as invisible. No exposure rises. | `TestOldFirmwareStartsNoVehicleUnderAPendingCapAfterALostIncrease` |

## Late limits

| Fault | Argument |
|---|---|
| OCPP chargers change gateways in a takeover | None reports its limit, so any grant may be an increase until a neighbour has accepted one (O5). [The wait is now bounded](ocpp-chargers-await-each-other.md). |
| A slow charger applies a limit in a takeover | Its answer to the fence must include that limit (S11). |
| Old firmware keeps a lowered fallback | If it is cut off it keeps its fallback through the start, so a higher one would break `secured`. |
| A cap arrives during the acknowledgement of an increase | [Fixed](cut-below-target-during-acknowledgement.md) for firmware that declares `forbids_increase`. Other firmware would rise under a pending cap. |
| A wide daily rule's end in a new time zone | [Fixed](daily-rule-ends-by-outdated-offset.md). |

## Status and history

These rows of the known faults stay for these reasons. Fixes were tried only where a link says so.

| Fault | Argument |
|---|---|
| `blocked` again just after a takeover | [Fixed unless commits take over 200 ms](takeover-withdraws-enforced.md). |
| The same after a meter has stopped | The successor counts the stopped meter's reading as stale seconds before an inherited limit on it ends, and cannot tell when that step was timed (`TestCapStaysEnforcedInATakeoverAsAReadingTurnsStale`). `blocked` is the safe answer. A wrong guess was that the fault had gone: without the oracle's exemption, 8,000 schedules of that race and a sweep of 54,000 passed. But seeds 11976832 and 22079340 did not, so the exemption stays. |
| The history misses an excess during a commit | [A lower threshold would make each busy moment a gap](history-hides-stalled-commits.md) (`TestHistoryHasAnExcessThatEndsDuringTheCommitOfItsCap`). |
| `secured` is lost after a jump, [a stall during an election](takeover-withdraws-secured.md) or a restore, or 11 s before a metered start | The evidence is really gone. Keeping the answer would be a false promise. |
| The history overstates an excess | A successor, and the owner of a draining charger, have only upper bounds. |
| A gap while the owner's clock stands still | Only that clock dates the peaks, and dropping them could understate an excess. [It was a false excess](history-states-uncertain-loads.md). |

## Needless stops

The rows of the known faults have five causes. A fix for any would let a grant rest on a guess, so none was tried.

| Cause | Why no owner can do better |
|---|---|
| A demand changes within the last round trips before a step | A step may rise only once the neighbours' are confirmed lower (S14, S17). |
| A silent charger's draw or wiring is unknown | One at its ceiling and one below it look the same. |
| A new OCPP charger has had no setup | It may draw its hardware maximum (O6). |
| A stall looks like a jump, and a clock that stands still hides a stopped meter | The other reading of the same evidence exceeds a cap. |
| A slow link looks like a dead one under a pending cap | A longer timeout misses the 1 s of P4, and a stop that was sent cannot be recalled. |
| A charger cannot follow a reading of 10 s, or its lease ends | That is S17 and P5 themselves. |

| Case or seed | Cause | Why it stays |
|---|---|---|
| `earlier-arrival-during-standby-withdrawal` | The firmware ignores `requires_idle`. | The owner has received the same messages with and without the arrival, so only `reserve_standby` avoids it. |
| 3527038962, 3528032116 | A charger is unreachable after a takeover, and counts at a ceiling with slack. | It looks the same as one that draws its ceiling. |
| 9300001408, 13000029150 | A device is retired before a restore is confirmed, and its charger counts at its maximum. The previous release passed. | It is the cost of [counting a lost replacement](retired-device-frees-lost-replacement.md), without which a rating is overdrawn. |
| 3546005187 | A moved charger counts under a total in both depots while it drains. | Its wiring is unknown until it has stopped. |
| 3515003871 | Old firmware takes 10 s to answer, and its lease ends during a takeover. | The fence and the grant each take that long. |
| 14200015038, 14200044199, 15200007976 | A charger takes an inherited step before a restore is confirmed. The first two pass if grants repeat no steps. | It is the cost of [keeping a lost cap's steps](restore-erases-secured-steps.md). |
| 14100011217 | A vehicle arrives during a withdrawal that is a safety cut, because `max_amps` was just lowered. | No safety cut may depend on `requires_idle`. |
| 14200002450 | Two chargers that reject all profiles report a demand but no request for a transaction, so neither is admitted. | A gateway had stopped a transaction, and its report was [lost with the owner](ocpp-unstored-stop.md). The seed no longer fails, by a change of timing. The seed has passed since later changes of the gateway. |

## Rows that were examined again

| Fault | Why it stays |
|---|---|
| A gateway stalls for half a second under a pending cap | Until it answers, it looks like a dead one. Waiting 2 s would spare the neighbour, and enforce each curtailment beside a dead charger that much later. [That was the first design](../liveness.md) |
| A waiting OCPP vehicle gets a minimum pause after a takeover | The idea was to date its 0 A by the handover's `pause_start`. That is the start of the profile, which the gateway dates back by minutes, so a real stop would lose its pause. Not built |
| `blocked` again after a takeover while commits take over 200 ms | Answering `saved` until the ceilings are stored would end it. But each reading needs a new ceiling, so on a slow store a metered cap would alternate between the two without any takeover. Not built |
| `secured` is lost when a start is within milliseconds of a settle time's end | Keeping the best of the recent confirmations narrows that window. Its bound loosens with the drift, so the window stays. Not built |

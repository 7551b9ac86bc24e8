# OCPP chargers that break the specification

## Problem

The [lease design](ocpp.md) held with three independent clients. But at `fbd6c88`, 6 of 17 quirks that owners of real chargers had reported were unsafe, and the proxy lost billing messages.
Two 32 A chargers on a 40 A fuse drew 52 A or 64 A. There were three root causes:

- Trust was judged by the current connection, so a charger regained it by reconnecting.
- Counting a charger at its hardware maximum keeps the ledger honest, but lowers nothing. Once two had lost their trust, nothing kept the fuse.
- Every step was required. A missing clock reading blocked all profiles, and one malformed reply closed the connection.

## Where the quirks come from

| Quirk | Reported in |
|---|---|
| Only stack level 0; no maximum profile | evcc-io/evcc#4957; lbbrhzn/ocpp#221, #1245 and #1737 |
| A truncated `GetConfiguration` reply; invalid JSON | lbbrhzn/ocpp#176, #442 and #1078 |
| Numbers for strings, empty values, phase `L1-N`, kW | lbbrhzn/ocpp#210; evcc-io/evcc#17836 and #16966 |
| Timestamps without a zone; a `scheduleStart` of "0" | evcc-io/evcc#10399 and #17836 |
| 0 A ends the transaction | evcc-io/evcc#33020 |
| Profiles are lost | Issue 217 of go-e's API repository |

The other quirks of the simulator are variations of these, or were found with scripted chargers.

## Trust

The evidence now lives with the device's binding in the store. The gateway's memory would have needed no format change, but a charger may come back through another gateway.
Firmware is reported only until the boot is accepted, so the acceptance waits for the store. Simply withholding the reply left the clock unset and the vehicle at 0 A, so it is `Pending`, which carries the time.

The first check for lost profiles withdrew the setup after every boot whose reading was inconclusive. That caused violations in 12 of 2,000 schedules,
because a charger whose current had gone to others was suddenly counted at its maximum and set up again. Now the guard is renewed silently, and only a limit that a rewrite corrects proves a loss.
A model that loses its profiles and has no usable composite schedule therefore keeps its trust. Only `charger qualify` or its meter finds it.
A model that shows its maximum while idle was then wrongly distrusted in 2 of 5 runs, when a vehicle arrived between the two readings. Comparing the transaction's state at both
would not have helped, because the start was reported 30 ms after the second. So a vehicle without a known transaction voids the proof, unless the device has shown its limit while it was vacant.

Renewing the guard has its own risk. In one simulated schedule that write failed and deleted it, and the next failed write deleted the lease: 22 A on a rating of 18 A.
Holding back all grants but cuts was not enough, since a cut from 9 A to 8 A did the same. Holding back cuts too, until the neighbours had made room for the hardware maximum,
delayed safety cuts by a lease and did not cover a setup that a restore repeats. Now the gateway writes the guard before the lease, and refuses the grant if that fails. This delays no cut that could have succeeded.
A first setup is exempt, because a failing flash looks exactly like a model with one profile slot, which must still get its leases.
Scripted chargers of both versions showed this on real processes, in one run each:

| Case | Before | After |
|---|---|---|
| Writes fail from the guard of a setup that a restore repeats, under a cap of 24 A | 32 A | Its lease ends at the fallback of 0 A |
| Two chargers have lost their guards, and a safety cap needs both cuts | 23.7 s | 0.1 s |
| A model that always rejects the guard, through a restore | 12 A | 12 A |

## Chargers without trust

The ledger was left alone. A separate pass shares a cap among chargers without a guard, and admits the sessions of those that follow no limit. No trusted charger's limit depends on it.
The single profile first reused the guard's id, so a failed write deleted the guard; it now has its own.
Clearing the lease's level before trying the other forms left two chargers at 64 A for 0.1 s, so it is now cleared afterwards.

A remote stop needs a transaction id, which may wait in the charger through an outage, or be outdated in the store. With that id alone, a 0 A cap never stopped such a vehicle.
`UnlockConnector` or a `Reset` of the EVSE stops it after 10.1 s.

## An outage of the CSMS

| Option | Result |
|---|---|
| Leave the call unanswered and close after 20 s | libocpp counts each as an attempt. It lost the end of a transaction on both versions, and a second vehicle got no current in the 225 s that were watched. |
| A durable queue in the cluster | Not built. It would put every meter value through Raft, and in 1.6 need transaction ids of our own. |
| Raise the attempts and answer with errors | Built. Between two attempts, libocpp still reports its vehicles. |

libocpp 0.31.1 then went through an outage of 900 s with three vehicles, on both versions, with and without a restart of the gateway. Every billing message arrived once.
A driver with a badge charged after 3.2 s, and a cut took 0.1 s. The backlog arrived 11 s (1.6) and 48 s (2.0.1) after the CSMS returned. Each charger had 14 to 17 profile writes.
At `636d495` the run without a restart gave the same result, with the backlog after 10 s and 48 s.
At `f137f55` both runs gave it again, with the backlog after 10 to 12 s and 48 s. In one run at `5d3227b`, that of 1.6 took 53 s.
An outage of 24 hours has been run only in simulated time.

## Resuming a transaction

This was the hardest part to get right, because a wrong restart bills a driver. The first version resumed after any end under 0 A. An independent reading with scripted chargers made it
restart a driver who had badged out, and bill one driver for the next vehicle. Each fix then had a mirror image:

- `Finishing` makes the owner grant 0 A, so the `StopTransaction` 0.3 s later looked like the effect of a pause.
- Vetoing every end that precedes the acceptance of a pause stranded vehicles in `chaos`, since a charger may report the end before it replies. The veto is now set when the pause is sent.
- A transaction may also end offline, or under the guard after a failed write. A remote start before that write was repaired ended it again, and for good.
- For an end during a takeover, a new owner assumed an earlier pause. That billed a driver at a charger that rejects profiles, where the assumed pause never ended.
  It now needs an accepted profile, and a reading with current refutes it.
- A pause counted from the arrival of its reply. Behind a link that stalled for 3 s, the end seemed to precede it.

## A cut behind a call of the CSMS

The gateway did send the cut after 500 ms. A charger that handles calls concurrently applied it after 0.4 s, but libocpp on 1.6 took 4.8 s behind a 5 s unlock. So the promise was corrected.

## Large messages

Samples are now decoded as a stream, each peer is read at a bounded rate, and only 64 large messages are in memory at once.
80 chargers that each sent 1 MB of empty samples a second had crashed a gateway with 6 GiB. Its peak is now under 300 MB, with the CSMS up or down.

## What the checks found

The first quirk schedules could not fail, because they swallowed a panic. The ten new mutations showed that by surviving; all 26 are now caught.
The schedules then found outdated transaction ids, and a half-open connection whose boot reports detached the live one each second.

Checking P7 during gateway faults showed native chargers taking up to 1.8 s to converge. The OCPP chargers of the frozen gateway were found silent one by one, each after a timeout of its own.
They now all become fixed loads after 400 ms of its silence.

`chaos` also found three faults that the simulation had not. A hidden clock that jumped ahead kept its vehicle at the fallback for up to a minute, so every periodic reading now sets it.
A vehicle was stranded after a failed write. And a new connection repeated an unanswered 7 A at a charger that had accepted the 6 A before it, under a pending cap.

These are the runs of `chaos --protocol mixed --scale 0.02`, each with about 1,850 chargers:

| Code | Where | Faults | Result |
|---|---|---|---|
| Before `89d2639` | Seeds 1 to 10, each for 6 minutes on its own VM with 4 cores | 281 | Two stranded vehicles, and one native charger at 1,004 ms where P7 allows 1,000 |
| `fdd90eb`, with a small change to the status of unreachable chargers | The same | 282 | No violation |
| The same | Six seeds for 9 minutes, on 32 shared cores with a load of 35 to 100 | 242 | The repeated 7 A, and five misses of P7 from 1.0 to 3.1 s |

The repeated 7 A was fixed afterwards, in `e04f3e5`, and only a unit test and the simulation have checked that. All five misses involved native chargers too.
Two followed the restart of a store, one a controller's partition, one the restart of a gateway, and one a gateway's isolation. Earlier runs at a load of 250 missed P7 in every seed, and say little about it.

## The five misses of P7

They first passed for starvation. Their histories showed three causes that a busy machine only makes more likely.

| Miss | Cause | Change |
|---|---|---|
| 3,057 ms, stores restarted in turn | Two restarted followers passed `/readyz` while they were still replaying their logs. Raft lets no node campaign with a configuration change unapplied, so the leader's transfer failed four times. | A store is ready once it has applied the index that the leader had at first contact. The index never rises, so continuous writes cannot keep it unready. After 15,000 writes that adds 0.13 to 0.18 s. |
| 1,035 ms, a gateway cut off | A simulated charger moved its connection home, to that gateway, and asked the other for a standby session. The new connection's ticket replaced the key that would have opened the answer, so it had no path until its retry 1 s later. | The key stays with its request. In a rerun it had been replaced for 49 of 21,079 answers. |
| 1,599 ms, gateways restarted in turn | The drain closed an OCPP connection 54 ms after the charger had applied a cut from 47 A to 10 A, and the answer was lost. The 37 A stayed reserved through two reconnects. | A drain skips a connection with an unanswered cut until its deadline. A crash or a partition can [still lose the answer](#a-cut-whose-answer-is-lost). |
| 1,045 ms, stores restarted in turn | The new leader had passed `/readyz`, but served only 0.65 s after its election. | As for the first |
| 1,310 ms, a controller cut off from the store's leader | The store moved its depots after 0.27 s, and the slowest charger got its fence 0.49 s later. No step waited for a timeout. | None |

For the second, the first guesses were a discarded grant and the notice of a sole path. The new `Status` exactly 1 s after the gap began pointed to the retry.

## A clock step that outlasted its fault

At `d53dc20`, seed 216 missed P7 with 2,170 ms in a takeover. The fault before it had stepped OCPP clocks forward by an hour, and was declared
recovered 2.1 s later, because status shows the granted limit until the gateway next reads the clock. The slowest charger accepted every grant
and stayed at its fallback until 8.6 s after the step. That shortfall is now a known fault. The recovery check of `ocpp-faults` starts
no earlier than 11 s after the step, so the delay counts for the fault that caused it.

## A cut whose answer is lost

With those changes (`f137f55`), seeds 201 to 210 ran for 6 minutes each on idle VMs: 278 faults and one violation, a P7 of 1,281 ms in seed 207.
All data from one gateway was blocked, so its OCPP chargers applied cuts whose answers reached no owner. The verifier counted them at their true limits, and expected
their neighbours to get the difference. P1 forbids that, because it counts the acknowledged limit.

The reference now counts such a charger's earlier limit until an owner has recorded the answer. That history passes only after this correction: the neighbours then match their targets within 700 ms.
So do those of the 1,599 ms above. The drain's change therefore returns current sooner, but P7 did not require it.
The correction trusts the owner's record of receipts, and leaves out chargers with `settle_seconds`, for which there is none.

## Gateways that restart in turn

Seeds 211 to 220, run like the last with that correction, had five violations. Two were in rolling restarts, where the second gateway drains about 0.1 s after the first is back.

Seed 211 took 1,442 ms, on a VM that lost 6% of its CPU time. It had two causes:

- A native charger was waiting on its standby session when that was drained too. It asked only the draining gateway for another, because the other had been its connection's, and then needed a handshake. It now asks the other.
- The drain's new wait compared sequences of different epochs. After a takeover it held most OCPP connections until its deadline, so their handshakes came at once.

Six rolling restarts with 1,850 chargers, in one run with both changes and one with neither, side by side:

| | Before | After |
|---|---|---|
| Times that a native charger had no path for over 150 ms | 2,335 | 0 |
| The longest time without one | 258 ms | 13 ms |
| Most OCPP connections closed in 100 ms | 405 | 128 |

Seed 219 took 2,306 ms and is **not fixed**. A depot returned to its restarted controller while its OCPP chargers changed gateways, so the new owner knew none of their limits.
Each needed headroom for its whole limit (O5), and they waited for each other until the timeout of 3 s. The verifier named their native neighbours instead, whose limits were right:
it counted the chargers of a restarted gateway as fixed loads until the whole fault ended. That now ends with a charger's new connection to a gateway that is ready.

`TestKnownFaultOfOCPPChargersThatAwaitEachOthersHeadroom` pins the wait: two chargers with ceilings of 24 A under a cap of 40 A get nothing for 3 s, and then 16 A instead of 20 A.
A shorter timeout was considered and not tried. It would send that needless cut also where a neighbour is only still reconnecting.

Two later runs on ten idle machines had no violation: 276 faults at `d0e2e15` (seeds 221 to 230), and 263 at `36b2eb8` (seeds 231 to 240), which has the shorter exemption.
Neither happened to reach the wait of seed 219.

## A second round of scripted chargers

Four findings had only been written into the manual. They, and about 40 more variations of the quirks above, were run on real processes, nearly all on both versions.

| The charger | Before | Now |
|---|---|---|
| Hides a clock that is an hour behind | 0 A with a share of 20 A, and nothing in status | 20 A, and a warning with the offset |
| Hides a clock that is unset, and has no limit by it | 52 A for 23 s. Under a safety cap of 0 A it went on drawing 32 A, and status blamed its meter. | 52 A for 3 s. It is stopped 10 s after it starts under such a cap, and status names the clock. |
| Sends kilowatts without a unit, or only zeros | Counted as drawing nothing | A warning after three samples, and no measurement |
| Sends no samples | A warning only for a transaction that had begun on this connection and never had one | A warning after any 150 s of charging without one |
| Rejects a profile id that it holds | "Rejects profiles" | A warning also names the id |
| Is shed twice by its gateway during a clock reading | Taken for a model that crashes at readings, so the next 20 were skipped | The gateway's own close does not count |

These were tried or considered, and dropped:

- Beginning every profile for a hidden clock 15 hours early. The end of its lease frees nothing, but a review showed that a step for a scheduled cap would be late under a cap that reads `secured`. A profile with a step is no longer backdated.
- Requesting missing samples with `TriggerMessage`. The answers are billing messages that the CSMS has not asked for, as the test of a day's outage showed.
- Reading a small power as kilowatts. An idle vehicle's 7 W would then cost a correct charger its trust.
- Clearing a profile before rewriting it. Each renewal would interrupt the vehicle, and a charger without a guard would have no limit if the write then failed. So that model still keeps its first limit.

Messages with 95,000 distinct keys cost more than empty samples: with 80 such chargers, a gateway peaked at 1.2 GB instead of 330 MB, in one run each.

## Models that take other profiles

| Model | Tried | Result |
|---|---|---|
| Two periods | The owner takes every step within the lease at once | A vehicle under a cap of 20 A stood at 0 A for almost five minutes, because a step is the fallback until its cap is near. |
| | The gateway takes only a step above the fallback at once | Chosen. Such a step exists only for about 30 s before it is due. |
| No `ChargeProfileMaxStackLevel` | Clearing the whole purpose while the station is vacant and counts at its maximum | Chosen. Clearing a fixed number of levels would leave a foreign profile above them in force. |
| Only level 0 applies | A single profile after 20 s at 0 A under a higher lease | Chosen, only without trust. A profile of the CSMS can look the same, and the mistake then costs only a guard on which nothing relies. |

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

# Faults of billing and of OCPP limits that cannot be fixed

Each has a row in `docs/known-faults.md` and a test that is expected to fail. The arguments name two situations that look the same to a gateway, and that need opposite actions.

## A reply that the gateway cannot record causes a duplicate

Test: `TestKnownFaultOfAReplyThatTheGatewayCannotRecord`.

The outbox has an open attempt of a gateway that has gone silent. Either that gateway died before it sent the message, or it has the reply and is cut off.
OCPP has no call that asks whether a message has arrived. A successor that never sends the message loses it in the first situation, and one that sends it causes a duplicate in the second.
A longer lease only moves the threshold, and delays the queues of every dead gateway by as much. So the copy is sent under the [same message id](billing-copy-changes-message-id.md), and marked.

## A probe overtakes the first message at the end of an outage

Test: `TestKnownFaultOfAProbeAtTheEndOfAnOutageOfTheCSMS`.

The CSMS has answered the first message with errors for a minute. Either it fails on that message for ever, or it fails on all and recovers in the next instant.
In the first situation some later message must be sent while the first is undelivered, or one message blocks all later bills. Whenever that happens, the second situation has the same history, and the later message arrives first.

| Option | Why it does not help |
|---|---|
| A `Heartbeat` as the probe | A CSMS whose database is down often still answers it |
| The results of other chargers' messages | They make a probe rarer, but a CSMS can recover for one charger later than for another, and a gateway may have only one |
| Rejecting the first message before the probe | Every outage of over a minute would then reject messages, and `billing retry` delivers them out of order too |

The probe directly follows a failure of the first message. So an outage with errors must end within that one round trip of each 30 s. Nothing is lost.

## An outage that ends just before a new id changes the id of a copy

Test: `TestKnownFaultOfAnOutageThatEndsJustBeforeANewID`.

The CSMS has left one attempt unanswered, and has failed on all later ones under that id. Either it repeats its error for this id for ever, or it has the first copy and recovers in the next instant.
The first needs an attempt under a new id at some time, or the bill never arrives. At that time the second has the same history, and gets the message under two ids.
Leaving the new id to `billing retry` only moves that instant, and [strands a message that no other follows](billing-cached-error-blocks-outbox.md). Both ids share the part before the first hyphen, and the message is marked.

## A version is chosen before any answer of the CSMS

Test: `TestKnownFaultOfAVersionThatIsChosenBeforeAnyAnswerOfTheCSMS`.

A CSMS that speaks only 1.6 and one that speaks only 2.0.1 refuse a connection in the same way while they are down, so either choice is wrong for one of them.
Refusing the charger until the CSMS returns leaves it without a limit. Leaving its messages in it does not help, because they are already in the chosen version, and the versions differ too much for a bill to be translated.
The messages are kept as rejected ones.

## A 1.6 model with two stack levels loses its last profile after a restore

Test: `TestFailedGuardWriteThatARestoreHasLostLeavesAProfileAtAModelWithTwoStackLevels`.

The charger holds either only the guard, or only a lease that has reached 0 A. Both allow 0 A from now on, and `GetCompositeSchedule` is the only call of 1.6 that reads profiles.
Any limit above 0 A needs a write at level 1, which deletes the last profile in the second situation if it fails. Protecting it needs a write or a clear at level 0, which does so in the first.
Setting the clock back before the lease would tell them apart, but leaves the second charger without a limit. [The account of the order](../ocpp.md#a-model-with-two-stack-levels) has the profiles of other purposes. OCPP 2.0.1 [is fixed](restore-rewrites-only-profile.md).

## A 1.6 session without an id cannot be stopped

Test: `TestSessionWhoseStartWaitsInTheChargerIsStoppedWithoutAnUnlock`.

The charger ignores profiles, the provisional id, `UnlockConnector`, `ChangeAvailability` and `Reset`. That leaves one call that ends a session, a remote stop with the id from the result of its start.
That result makes the charger delete the start, which neither the CSMS nor the outbox has, so a failure of the gateway would then lose it. An error assigns no id.
The fault therefore follows from two accepted costs: a charger that ignores its limits can exceed a cap, and billing messages wait in the charger while the outbox cannot be reached.

## A queued start is dated in the zone that the charger has left

Test: `TestKnownFaultOfAClockThatIsSetLongBeforeAQueuedStart`.

A timestamp without an offset, from a queue, is the same for a start at 12:00 in the old zone and for one an hour later in the new. Only its neighbours in time can exclude one, which the gateway already checks.
A live message shows the new zone, but not when it began, and a single queue sends it only after the start has been stored. The depot's time zone could date a change to summer time, but the gateway does not know it; that was not built.

## An obeyed stop is followed by a `Reset` while billing is blocked

Test: `TestStopThatIsObeyedWhileBillingIsBlockedIsNotFollowedByAReset`.

Its charger sends the same as that of `TestUnconfirmedStopIsFollowedByAResetWhileBillingIsBlocked`, which goes on charging under a new transaction whose start waits too.
`GetTransactionStatus` knows only the old id, and [probes by `TriggerMessage`](ocpp-obeyed-stop-disables-evse.md) let a charger exceed a cap. So the `Reset` stays.

## A default profile of a lost setup stays

Test: `TestKnownFaultOfADefaultProfileFromALostSetup`.

This one could be fixed, but each fix costs more than the fault, which needs the disks of all stores rolled back. Outside a setup, nothing tells that profile from a default profile of the CSMS.
A clear by its id removes every profile at firmware that ignores ids, while a cap relies on the charger. A clear by its purpose and level removes the CSMS's own.

# Bugs of OCPP and the gateways that remain open

They were found in earlier runs with scripted and real chargers, by a model. Each was traced in the code again. Each entry names the fixes
that were tried or built; the others are only argued. The tests that are expected to fail are in `internal/gateway/core/ocpp/knownbugs_test.go`.

| Bug | Why it stays | Test |
|---|---|---|
| Beyond 16 rejected billing messages, some are dropped | The store's room for one charger is bounded. Left in the charger, a message that the CSMS never takes blocks every later bill, and is dropped there when its attempts end. Samples [give way first](ocpp-billing-copy-not-stored.md), and a start or stop waits in the charger for 24 hours. Tried: leaving samples in the charger too. Of 20 rejected ones it still kept 16, and the queue took 100 h instead of 4 h. | `TestEveryRejectedSampleArrivesOnceTheCSMSTakesIt` |
| A message whose reply is lost arrives twice | OCPP cannot ask whether it arrived, so the choice is between a duplicate and a loss. | `TestBillingMessageWhoseReplyIsLostArrivesOnce` |
| A cut waits behind a slow call of the CSMS | The cut is sent after 500 ms, and OCPP cannot cancel the call that a charger is executing. Refusing `UnlockConnector` would trap cables. | `TestCutIsInForceWithinASecondBehindASlowCallOfTheCSMS` |
| A transaction that ended at 0 A is not resumed after a reconnect, or at a model that rejects the start | Resuming without evidence [billed the wrong driver](ocpp-wrong-driver.md), and no call shows which vehicle is plugged in. | `TestTransactionThatEndedAtZeroIsResumedAfterAReconnect` |
| A current without a phase hides an overdraw of a three-phase charger | Some models send the sum and some one phase's current. Taking it for the latter makes correct chargers lose their trust. The [energy register](ocpp-current-without-phase.md) now proves a lasting overdraw; without one, the messages are the same. | `TestCurrentWithoutAPhaseShowsAnOverdrawOfThreePhases` |
| A model hides a wrong clock that cannot be set | A lease would have to be anchored by the timestamps of its messages. Those may be in local time while its profiles run by UTC, and the lease would then last hours too long. | `TestChargerWithAHiddenClockThatIsAheadGetsItsLimit` |
| A clock that steps forward ends the lease | The charger reports no such step, and only the next reading shows it. A profile that ignored the clock would not end after a reboot. | `TestLimitHoldsThroughAForwardStepOfTheClock` |
| A hidden clock that is behind stops a vehicle before a scheduled cap | With any current, it would take its step late and exceed the cap. | `TestHiddenClockThatIsBehindStopsNoVehicleBeforeAScheduledCap` |
| A start on which the CSMS fails, a message that it ignores, or a ninth failing one holds up later ones for 24 hours | Such a failure looks like an outage, and the room for copies is bounded. Other messages are now [overtaken](ocpp-failing-message-blocks-billing.md). Tried with a CSMS that fails on a 2.0.1 start for 3 h and discards the events of an unknown transaction: overtaking the start delivered the next one after 22 minutes, but lost all 31 events. Holding back only that transaction's events filled the room, and the next start still took 3 h. Tried for a sample that the CSMS ignores while it answers statuses: overtaking it delivered the next after 23 minutes. But a CSMS that ignores all billing messages is usually repaired during an unanswered attempt, and 9 of 20 such runs then delivered them out of order. | `TestFailingStartHoldsUpNoLaterMessage` |
| A session that is stopped in an outage is not resumed, if its id is unknown or its 2.0.1 charger accepts no trigger | No remote stop works without an id. Without a [probe](ocpp-obeyed-stop-disables-evse.md), only an inoperative EVSE rules out an unreported restart, and it hides a change of vehicles. | `TestTransactionThatWasStoppedInAnOutageIsResumed`, `TestSessionWhoseIDWaitsInAnOutageIsStoppedWithoutUnlockingIt` |
| A transaction from before the upgrade is not resumed if its end names no driver | The stored token alone [billed the wrong driver](ocpp-wrong-driver.md), and no call returns a transaction's token. | `TestTransactionFromBeforeTheUpgradeIsResumedAlthoughItsEndNamesNoDriver` |
| The energy of a session is too low if no owner got its start before a reconnect | The handover [now has that start](ocpp-departed-energy.md), but needs an owner. The gateway also remembers it for 5 minutes (`TestGatewayRemembersAStartThatNoOwnerHasReceived`). Another gateway cannot learn it: gateways share state only through an owner, and no OCPP call returns it. | `TestEnergyCountsFromAStartThatNoOwnerHasReceived` |
| A charger with a single queue admits no driver in an outage | The same: only its own queue can hold a day of messages. | `TestBillingMessageLeavesTheChargersQueueInAnOutage` |
| The copies of a removed charger wait, as do those of a version that the CSMS has dropped | A gateway reaches the CSMS only for a connected charger, and a translated bill would lack its transaction. The [other version is now dialed](ocpp-version-change-blocks-billing.md). Tried: [dialing for a removed charger](ocpp-retire-loses-billing-copy.md). Tried: sending a silent charger's copies at once, which sends them on an abandoned connection too (`TestAbandonedConnectionSendsNoCopy`). | `TestOnlyCopyReachesTheCSMSWhileItsChargerIsSilent` |
| A stop that neither the store nor the gateway remembers is not resumed | It looks like a stop by the CSMS. Waiting for the store before each stop would delay safety cuts. | `TestStopThatNeitherTheStoreNorTheGatewayRemembersIsResumed` |
| A native charger's two gateways freeze together | Only the charger can open a third path. To notice within a second, 60,000 chargers would each have to probe several times a second. | `TestChargerLeavesTwoFrozenGatewaysWithinASecond`, in `pkg/charger` |
| An OCPP charger's gateway freezes | The frozen process holds its only connection. The [ping interval](ocpp-frozen-gateway.md) shortens the wait. | `TestOCPPChargerOfAFrozenGatewayIsCutWithinASecond`, in `e2e` |
| An offline uncontrolled charger keeps its neighbour at 0 A | One without power and one that draws its maximum send the same: nothing. | `TestOfflineUncontrolledChargerLeavesCurrentToItsNeighbour`, in `reconciler` |
| A charger steps down about 80 s before a scheduled cap | A late `Heartbeat` reply can set its clock back by `reply_timeout_seconds` (O4), and it may be cut off from then on. A later step would exceed the cap. | `TestOCPPChargerStepsDownAtTheStartOfAScheduledCap`, in `reconciler` |
| A stop above 256 KiB, or above 16 KiB when compressed, loses samples in a reconnect | [Compression](ocpp-large-stop.md) has raised the bound, but a message may have 1 MiB, and the store holds copies for 60,000 chargers. Tried: leaving such a stop in the charger. Later messages then waited 24 h instead of 15 minutes, and a CSMS that still rejected it lost the same samples. | `TestStopOfAnySizeKeepsItsSamplesInAReconnect` |
| The stop of a dropped start keeps the id -1 at a station with several connectors | Without an id tag it looks like the stop of another connector, whose start was dropped offline. The [other cases are translated](ocpp-stop-of-dropped-start.md). The statuses now decide, unless a reconnect has lost them or another connector changed within 10 s. | `TestStopWithoutAnIDTagGetsTheIDOfItsDroppedStartAtTwoConnectors` |
| The warning of a setting that needs a reboot outlasts a power cycle on 1.6 | That boot has no reason, and many models send the same one on each connection. Taking it for a restart would send errors to a charger that then drops its messages. A `Reset` by the CSMS ends the warning. Tried: counting every boot, which fails `TestBootWithoutAReasonEarnsNoErrorsForASettingThatNeedsAReboot`. | `TestPowerCycleEndsTheWarningOfASettingThatNeedsAReboot` |
| Chargers that change gateways in a takeover wait 3 s for each other | Their limits are unknown (O5). A reading could supply them, but many models compute it wrongly, and a wrong one would free current that is in use. | `TestKnownFaultOfOCPPChargersThatAwaitEachOthersHeadroom`, in `reconciler` |
| A foreign default profile that equals the first grant outlasts the lease | Only a reading under another limit tells it from a copy of the gateway's own. Clearing it at a vacant connector [removed that copy](ocpp-equal-foreign-default.md). | `TestVacantConnectorWithAnEqualForeignDefaultDropsToItsFallback` |
| A 2.0.1 transaction whose end is reported late is not resumed after any earlier reconnect, nor at libocpp in an outage | Doubt about the vehicle lasts for the whole transaction (`fixes10-earlier-reconnect-prevents-resume`). Not tried: ending it earlier, because it also [protects drivers](ocpp-wrong-driver.md) whose statuses are queued. | `TestLateReportOfAnEndIsResumedAfterAnEarlierReconnect` |

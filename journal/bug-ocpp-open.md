# OCPP bugs that remain open

They were found in earlier runs with scripted and real chargers, by a model. Each was traced in the code again. No fix was built for them
beyond those that the entries name, for the reasons below. The tests that are expected to fail are in `internal/gateway/core/ocpp/knownbugs_test.go`.

| Bug | Why it stays | Test |
|---|---|---|
| Beyond 16 rejected billing messages, some are dropped | The store's room for one charger is bounded. Left in the charger, a message that the CSMS never takes blocks every later bill, and is dropped there when its attempts end. Samples [give way first](bug-ocpp-billing-copy-not-stored.md), and a start or stop waits in the charger for 24 hours. | `TestEveryRejectedSampleArrivesOnceTheCSMSTakesIt` |
| A message whose reply is lost arrives twice | OCPP cannot ask whether it arrived, so the choice is between a duplicate and a loss. | `TestBillingMessageWhoseReplyIsLostArrivesOnce` |
| A cut waits behind a slow call of the CSMS | The cut is sent after 500 ms, and OCPP cannot cancel the call that a charger is executing. Refusing `UnlockConnector` would trap cables. | `TestCutIsInForceWithinASecondBehindASlowCallOfTheCSMS` |
| A transaction that ended at 0 A is not resumed after a reconnect, or at a model that rejects the start | Resuming without evidence [billed the wrong driver](bug-ocpp-wrong-driver.md), and no call shows which vehicle is plugged in. | `TestTransactionThatEndedAtZeroIsResumedAfterAReconnect` |
| A current without a phase hides an overdraw of a three-phase charger | Some models send the sum and some one phase's current. Taking it for the latter makes correct chargers lose their trust. | `TestCurrentWithoutAPhaseShowsAnOverdrawOfThreePhases` |
| A model hides a wrong clock that cannot be set | A lease would have to be anchored by the timestamps of its messages. Those may be in local time while its profiles run by UTC, and the lease would then last hours too long. | `TestChargerWithAHiddenClockThatIsAheadGetsItsLimit` |
| A model follows no limit | Only the end of its session cuts it, which takes up to 10 s. It counts at its maximum meanwhile. | None |
| Chargers that change gateways in a takeover wait 3 s for each other | Their limits are unknown (O5). A reading could supply them, but many models compute it wrongly, and a wrong one would free current that is in use. | None |

# A transaction that began behind a failed message was not stopped

- **Found by** the random runs of the core's independent test, run again by a model.
- **How it showed:** A 2.0.1 charger that follows no limit drew 32 A under a cap of 10 A until the CSMS was back.
- **Cause:** The gateway had resumed the transaction itself, but its `Started` event waited in the charger, so it still counted as ended.
- **Fix:** While transactions are refused and a message has failed, one is assumed after a remote start that was not rejected, and at an occupied outlet that has reported none. An outlet whose transaction has ended is [probed](ocpp-obeyed-stop-disables-evse.md).
  On real processes it is stopped after 11 s, and was not after 60 s before. Such a start is also no longer repeated until status calls it failed.
- **Tests:** `TestTransactionThatStartsBehindAFailedMessageIsStopped`, `TestResumeWhoseStartWaitsInTheChargerIsNotCalledFailed`.
- **Cost:** Its id is unknown, so it is ended by a `Reset` after 10 s, and the vehicle must be plugged in again.
- **Found by the independent test of the fix,** run by a model: no probe was sent after a reconnect, or to a model without that trigger (`fixes10-reconnect-hides-unreported-restart`). Every occupied outlet of such a charger now counts as running, and is reset if it does not fit, although its session may have ended. See `TestEndedOutletThatCannotBeProbedCountsAsRunningInAnOutage`.
  In that case the EVSE is now inoperative before the driver starts again.
- **A regression:** That assumed transaction outlasted the outage, and kept a neighbour refused until its vehicle left (`fixes10-assumed-transaction-outlasts-outage`).
- **Failed attempt:** ae34519 ended it with the backlog. A slow CSMS leaves pauses of over 3 s in a backlog, so a real transaction was forgotten and drew 32 A under a cap of 10 A (`fixes11-slow-backlog-withdraws-transaction`, found by the next independent test).
  That is worse, and the attempt is undone; see `TestAssumedTransactionOutlastsAPauseInTheBacklog`.
- **Its fix:** The transaction ends once the charger rejects a trigger of its event, and then answers `GetTransactionStatus` with `messagesInQueue: false`. See `TestAssumedTransactionEndsOnceTheChargerDeniesItAndHasAnEmptyQueue`.
- **Open:** It stays at a model that lacks either call or may drop billing messages. `TestAssumedTransactionEndsWithTheBacklog` is expected to fail.

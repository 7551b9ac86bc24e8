# A 2.0.1 charger that obeys a stop in an outage is reset, and not resumed

- **Found by** the independent test of the core, run by a model. Case: `core3-obeyed-stop-resets-evse`.
- **How it showed:** A vehicle stayed at 0 A after the outage and the cap had ended, and status named no fault.
- **Cause:** The `Ended` event waits in the charger, so the gateway goes on to `Reset` and `ChangeAvailability`. `Unavailable` then erases the transaction.
- **Not built:** `GetTransactionStatus` would show the end, but not a new transaction, whose `Started` waits too. That could overdraw the fuse for the whole outage. Resuming after `Unavailable` could bill the wrong driver.
- **Fix:** The reply to a `TriggerMessage` for a `TransactionEvent` does not wait, and is `Rejected` if the EVSE has no transaction. The gateway sends one every 2 s, and postpones the next stop while it is rejected. If one is accepted again, it resets the EVSE at once. `Rejected` counts only after that connection has accepted such a trigger. The vehicle resumed 2 s after the cap had ended.
- **Tests:** `TestStopThatIsObeyedInAnOutageIsNotFollowedByAReset`, `TestUnreportedRestartInAnOutageIsReset`, `TestStopThatNoProbeConfirmsIsFollowedByAReset`.
- **What remains:** A model that accepts no such trigger is still reset, as is a session whose id waits in the charger. Status says so until the next reconnect.
- **Cost:** One more event on each connection of a charger that follows no limit. A restart can run for 2 s on current that a neighbour has been admitted to.
- **Found by the independent test of the fix,** run by a model: a model that rejects a trigger while its last one is queued drew 32 A under a cap of 10 A (`fixes10-rejected-probe-passes-for-end`). `Rejected` now counts only after an accepted stop, and while no triggered event waits; see `TestRejectedProbeShowsNoEndBehindAQueuedTriggerOrWithoutAnAcceptedStop`. A model that rejects triggers only in an outage, and also ignores an accepted stop or restarts by itself, would still go unnoticed.

# A 2.0.1 charger that obeys a stop in an outage is reset, and not resumed

- **Found by** the independent test of the core, run by a model. Case: `core3-obeyed-stop-resets-evse`. The bug is open.
- **How it showed:** A vehicle stayed at 0 A after the outage and the cap had ended, and status named no fault.
- **Cause:** The `Ended` event waits in the charger, so the gateway goes on to `Reset` and `ChangeAvailability`. `Unavailable` then erases the transaction.
- **Not built:** `GetTransactionStatus` would show the end, but not a new transaction, whose `Started` waits too. That could overdraw the fuse for the whole outage. Resuming after `Unavailable` could bill the wrong driver.
- **Partial fix:** Status says that the vehicle must be plugged in again, until the next reconnect.
- **Tests:** `TestStatusNamesAVehicleThatAnInoperativeOutletHasLeftWithoutATransaction`. `TestTransactionThatWasStoppedInAnOutageIsResumed` is expected to fail.

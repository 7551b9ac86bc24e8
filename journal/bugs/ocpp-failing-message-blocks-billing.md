# One message on which the CSMS failed held up all later bills for 24 hours

- **Found by** earlier tests with scripted chargers, run by a model, and listed as a known issue.
- **Cause:** `InternalError` for one message looks like an outage, in which the messages must stay in the charger.
- **Failed attempt:** Deferring it after 15 minutes like an invalid one lost 7,124 of 7,140 samples in an outage of 12 hours.
- **Fix:** After 15 minutes the gateway takes a failing sample or end, if there is room, and never gives it up for another. It sends the next message directly after each failure. In an outage both fail and keep their order; if the next is accepted, all later ones pass.
  On real processes, the next start reached the CSMS after 884 s. Without the fix it had not after 17 minutes.
- **Tests:** `TestFailingBillingMessageHoldsUpNoLaterOne`, and the others of `overtaking_test.go`.
- **What remains:** Nothing passes a start, because a CSMS may discard the messages of an unknown transaction. See [the open bugs](ocpp-open.md).
- **Cost:** After 15 minutes of errors, the store has the only copy of up to 8 messages of a charger, which a restore can lose. An overtaken message arrives out of order.

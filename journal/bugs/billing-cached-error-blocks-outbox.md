# A CSMS that repeats its error for a known message id never got the message

- **Found by** an independent test of the gateways' fixes on real processes, run by a model (`gateway-cached-error-blocks-outbox`). It was a regression of [an earlier fix](billing-copy-changes-message-id.md).
- **How it showed:** The CSMS lost its reply to a stop, failed for 4 s, and then repeated that error for the stop's id. All 6 attempts in 60 s failed, and no `billing retry` could help.
- **Cause:** A message kept the id of an unanswered attempt for ever.
- **Fix:** After 5 errors or retries, every second attempt has a new id (`IsIDProbe`). It follows the error under the kept id at once, and the next attempt returns to the kept id. A CSMS in an outage fails on both, and so gets the id that it can recognize when it returns.
- **Not taken:** Changing the id for good after some errors, because every longer outage would then end in a copy that the CSMS cannot recognize. Changing it only at a `retry`, because a message that no other follows is never rejected.
- **Tests:** `TestCopyWhoseErrorTheCSMSRepeatsForItsIDIsDeliveredAndMarked`, `TestCopyKeepsItsIDThroughALongOutage` and `TestCopyOnWhichTheCSMSFailsUnderEachIDIsRejected`.
- **Cost:** Such a CSMS gets the message after about 30 s, or after 5 retries if its error is a rejection. In an outage, such a message has two attempts in each interval.
- **What remains:** A CSMS that has carried out the first copy, and recovers just before an attempt with a new id, gets the message under two ids. To the gateway it looks exactly like one that repeats its error, so no rule serves both. That gap is one round trip and two commits of the outbox. It is a whole interval if the connection ends in it, or if the message is itself sent as a probe. The message is marked.

# A triggered sample passed for proof of a dropped billing message

- **Found by** the independent test of real clients, run by a model, with MicroOcpp 1.2.0. Cases: `clients2-triggered-sample-ends-outage-errors`.
- **How it showed:** After a reconnect in an outage of the CSMS, status blamed a correct charger, and the gateway closed its connection three times in 75 s.
- **Cause:** Each connection triggers a `MeterValues`, which MicroOcpp sends outside its billing queue. Its transaction id made it the next billing message, so the failed one seemed dropped.
- **Fix:** A recent sample with the context `Trigger`, or without a context directly after a trigger, says nothing of that queue. In an outage the gateway stores and answers it, and delivers it later.
- **Tests:** `TestTriggeredSampleOutsideTheBillingQueueShowsNoDroppedMessage`.
- **Not chosen:** Discarding such a sample would lose a periodic one that was mistaken for it.
- **Cost:** None.
- **Found by the independent check of the clients' record,** run by a model: after one lost connection such a sample waited for 15 minutes, behind its stop (`record3-sample-after-trigger-waits-15-minutes`). It is now repeated at once and in order, and after an error with a growing delay; see `TestTriggeredSampleIsRepeatedSoonAfterOneFailure`.

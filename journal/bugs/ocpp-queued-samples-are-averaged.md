# The samples in an OCPP charger's queue were averaged over the outage

Cases: `ocpp-queued-samples-are-averaged` and `ocpp-long-queue-is-still-averaged`. Found by an independent test, run by a model.

**How it showed.** A vehicle drew 22 kW in the first of 8 offline hours. The records had 2.7 kW in all 32 quarters, although a sample of each minute had arrived.

**Cause.** A `Status` has only the latest energy, and a queued sample caused none.

**Fix.** The first queued message of each quarter of an hour causes one, and its reply waits up to 100 ms for the owner's receipt. The first fix had no wait. With one sample for each quarter, the next `Status` then superseded it on its way.

**Not taken.** Waiting without a bound, as a start or a stop does. A sample would then block its queue in an outage of the owner.

**Test.** `TestQueuedSampleOfEachQuarterHourIsReported`, `TestQueuedSampleWaitsOnlyBrieflyForTheOwner`.

**Cost.** Up to four round trips to the owner for each queued hour. If the owner takes over 100 ms, that time can still be averaged, and counts as `estimated_wh`.

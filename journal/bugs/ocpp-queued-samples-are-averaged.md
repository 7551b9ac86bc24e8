# The samples in an OCPP charger's queue were averaged over the outage

Case: `ocpp-queued-samples-are-averaged`. Found by an independent test, run by a model.

**How it showed.** A vehicle drew 22 kW in the first of 8 offline hours. The records had 2.7 kW in all 32 quarters, although a sample of each minute had arrived.

**Cause.** A `Status` has only the latest energy, and a queued sample caused none.

**Fix.** The first queued message of each quarter of an hour causes one.

**Not taken.** Holding that sample until the store has the handover. It would add four writes for each offline hour of each charger, just when all reconnect.

**Test.** `TestQueuedSampleOfEachQuarterHourIsReported`.

**Cost.** Up to four more `Status` messages for each queued hour. If one is superseded on its way, that time is still averaged, and counts as `estimated_wh`.

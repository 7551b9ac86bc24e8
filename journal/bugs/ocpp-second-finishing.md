# The `Finishing` of the next driver passed for that of the previous one

- **Found by** the independent test of [the status barrier](ocpp-status-barrier.md), run by a model. Case: `fixes17-second-finishing-passes-for-first`.
- **How it showed:** In an outage of the CSMS, two drivers' transactions ended at 0 A at one connector. The second vehicle then charged under the first driver's id tag.
- **Cause:** A triggered `Finishing` counted as evidence behind a failed billing message, unless an `Authorize` had followed the end. A driver on the local list sends none, and the whole session waited in the charger.
- **Fix:** That exception is gone. As on 2.0.1, only a status that nobody has triggered shows that a vacancy would pass the failed message.
- **Rejected by argument:** The energy register does not tell the vehicles apart, because the second gets no current. Nor does the timestamp of a triggered status, which may be the time of the trigger.
- **Tests:** `TestTriggeredFinishingInAnOutageResumesNoTransaction`, and the case in `TestFixedBugs`.
- **Cost:** On 1.6 too, a transaction that ends at 0 A in an outage is usually resumed only after it, so `fixes12-repeated-end-prevents-resume` is [open again](ocpp-failed-end-blocks-resume.md). Status says so.

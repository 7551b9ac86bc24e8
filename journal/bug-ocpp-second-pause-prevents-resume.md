# A second pause in an outage prevented the resume of a transaction

- **Found by** the independent test of the core, run by a model. Case: `core3-second-pause-prevents-resume`.
- **How it showed:** A charger that ends its transaction at 0 A stayed there after an outage of the CSMS with two pauses.
- **Cause:** The session kept only the latest pause, so it found none for the late report of the end.
- **Fix:** While the charger has a backlog, the session also keeps the first 16 pauses.
- **Test:** `TestEndWhoseReportWaitsThroughSeveralPausesIsResumed`.
- **Cost:** None.

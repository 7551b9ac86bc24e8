# A second pause in an outage prevented the resume of a transaction

- **Found by** the independent test of the core, run by a model. Case: `core3-second-pause-prevents-resume`.
- **How it showed:** A charger that ends its transaction at 0 A stayed there after an outage of the CSMS with two pauses.
- **Cause:** The session kept only the latest pause, so it found none for the late report of the end.
- **Fix:** The session keeps its recent pauses, and up to 16 while the charger has a backlog.
- **Failed attempt:** The first fix kept them only after a failed call. A CSMS that answers in 2.5 s had the same effect (`core3-slow-csms-prevents-resume`); see `TestEndIsResumedAfterASecondPauseBesideASlowCSMS`.
- **Test:** `TestEndWhoseReportWaitsThroughSeveralPausesIsResumed`.
- **Cost:** None.

# A session was stopped under the id of the previous vehicle's start

- **Found by** the independent test of the core, run by a model. Case: `core3-earlier-start-supplies-stop-id`.
- **How it showed:** In an outage of the CSMS, 64 A still flowed on a 40 A fuse after 120 s.
- **Cause:** The reply to a repeated `StartTransaction` gave its id to whichever transaction the outlet had by then. With an id, the gateway only repeated the remote stop.
- **Fix:** A reply applies only to the transaction that its message has reported. That includes a refusal by the CSMS, in both versions. The case now ends after 2.3 s.
- **Test:** `TestStartOfAVehicleThatHasLeftGivesNoIDToTheNext`.
- **Cost:** None.
- **Found by the independent test of the fix,** run by a model: without a vacancy, the earlier session's queued stop passed for the end of the present one (`core3-earlier-stop-hides-session`). In an outage, a later `Charging` now outweighs it; see `TestQueuedStopOfAnEarlierSessionEndsNoStopsOfThePresentOne`.

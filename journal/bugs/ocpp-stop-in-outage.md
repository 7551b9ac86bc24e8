# In an outage, a charger that follows no limit could not be stopped

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-outage-prevents-stop`.
- **How it showed:** 64 A flowed on a 40 A fuse after 90 s.
- **Cause:** In 1.6 a remote stop needs the id from the reply to `StartTransaction`, and the gateway answered that with errors.
- **Fix:** If `UnlockConnector` has not helped, the gateway refuses the start under an id of its own. It keeps the message in the handover, and translates the id once the CSMS has assigned one. If the charger sends no start by the sixth stop, it gets a soft `Reset`.
  At first the two attempts before `UnlockConnector` only waited for an id, which let the session run for 10 s. They are now skipped while the start waits for the CSMS.
- **Tests:** `TestChargerThatFollowsNoLimitIsCutWithinASecondInAnOutage`, `TestTransactionThatNeedsAnIDIsStoppedInAnOutageAndBilled`, `TestTransactionWhoseStartWaitsInTheChargerIsEndedByAReset`.
- **Cost:** For such a transaction the gateway and the store have the only copy of the start. It is lost if the connection ends before an owner has it.
  A session that would have fitted within those 10 s is now ended too.
- **Found by the independent test of the core,** run by a model: a start behind another message in the charger's queue still took 10 s (`core3-queued-start-delays-cut`). Any waiting billing message now counts, and that cut takes 0.1 s; see `TestSessionWhoseStartWaitsBehindAnotherMessageIsCutAtOnce`.

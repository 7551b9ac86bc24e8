# In an outage of the CSMS, the report of an end blocked its own resume

- **Found by** independent tests of the fixes, each run by a model. Cases: `fixes13-outage-strands-second-connector`, `fixes17-outage-prevents-resume-on-201`.
- **How it showed:** A cap of 0 A ended a transaction, and its vehicle stayed at 0 A until the CSMS returned. cd1c64c resumed it, but [billed wrong drivers](bug-ocpp-wrong-driver.md).
- **Cause:** The end got errors, and so stayed at the head of the charger's queue. A change of vehicles, or another connector's end, could wait behind it.
- **Fix:** While a resume is due and blocked, the gateway has the store confirm its copy of such an end, and then acknowledges it. The charger empties its queue, and [the status barrier](bug-ocpp-resume-between-fast-replies.md) decides as it does after an outage.
  On real processes, the two cases were resumed after 8 and 5 s.
- **Failed attempts:** Three earlier fixes inferred from statuses what waited behind the end, and each [billed a wrong driver](bug-ocpp-second-finishing.md).
- **Tests:** `TestEndThatBlocksAResumeInAnOutageLeavesTheChargerOnceItIsStored`, and both cases in `TestFixedBugs`.
- **Cost:** Until the CSMS returns, the store has the only copy of up to 8 such ends of a charger, which a restore can lose.
- **What remains:** Samples and starts stay in the charger, so an end behind one still waits (`TestTransactionWhoseEndWaitsBehindASampleIsResumedInAnOutage`). An outage can queue hours of samples, for which the store has no room.

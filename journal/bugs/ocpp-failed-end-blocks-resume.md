# In an outage of the CSMS, the report of an end blocks its own resume

- **Found by** independent tests of the fixes, each run by a model. Cases: `fixes12-repeated-end-prevents-resume`, `fixes13-outage-strands-second-connector`, `fixes17-outage-prevents-resume-on-201`. All three are open.
- **How it shows:** A cap of 0 A ends a transaction, and its vehicle stays at 0 A until the CSMS returns. cd1c64c resumed it, but [billed wrong drivers](ocpp-wrong-driver.md).
- **Cause:** The end gets errors, and so stays at the head of the charger's queue. A change of vehicles, or another connector's end, may wait behind it. Each inference from a triggered status has [billed a wrong driver](ocpp-second-finishing.md).
- **Rejected attempt:** In the reverted commit "Try taking an end from the charger if it blocks a resume in an outage", the gateway had the store confirm its copy of such an end, and then acknowledged it.
  The charger emptied its queue, and [the status barrier](ocpp-resume-between-fast-replies.md) decided as it does after an outage. On real processes the three cases were resumed after 4, 8 and 5 s, and the six cases of wrong drivers still passed.
- **Why it was rejected:** The charger then drops a message that it would have kept. The store has the only copy until the CSMS returns, so a restore in that outage can lose the bill. A vehicle that waits, and that status names, costs less.

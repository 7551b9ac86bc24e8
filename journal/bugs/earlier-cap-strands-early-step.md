# A cap that moved to an earlier start stranded OCPP vehicles at their early step

- **Cases:** `record4-advanced-cap-strands-ocpp-step`
- **Found by:** the fourth independent test of recorded load, run by a model.
- **How it showed:** Two chargers had stepped to 0 A. Their cap then rose to 32 A and moved 15 s earlier. Both stayed at 0 A, and the cap was not secured, until its start 48 s later.
- **Cause:** A step counts only from its own cap's start, so both counted at 32 A for the new one, which left no room to raise either step. Only a grant could lower that count. None was due, since the charger had taken its step, and one of 0 A would have been held back as a needless stop.
- **Failed attempt:** Ending that hold alone left the grant not due.
- **Fix:** A taken step is granted as the limit if the charger exceeds its target at an imminent start, and a vehicle that has stopped holds back no such grant.
- **Test:** `TestEarlierAndHigherCapRestartsVehiclesAfterTheirEarlySteps`
- **Cost:** One more profile for each such charger.

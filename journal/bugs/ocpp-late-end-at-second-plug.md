# The end at one plug ended the other's transaction

- **Found by** the independent test of connectors, run by a model. Case: `connect5-late-end-strands-second-plug`.
- **How it showed:** At a 2.0.1 station with two plugs and `connectors: 1`, the second vehicle stayed at 0 A once the first had left. cd1c64c passes.
- **Cause:** `Available` had cleared the transaction id, so an `Ended` without `evse` went to the only running outlet.
- **Fix:** That guess no longer applies to the id of a vehicle that has left.
- **Test:** `TestLateEndAtOnePlugEndsNoTransactionAtTheOther`.
- **Cost:** None.

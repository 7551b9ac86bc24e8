# A stopped vehicle paused its neighbours in an endless cycle

**Case.** `record-full-vehicle-cycles-under-plan`. **Found by** the independent check of the clients' record, run by a model.

**Symptom.** They drew 16 of 32 A.

**Cause and fix.** At 0 A its charger no longer showed the stop, so it was urgent again. The stop is now remembered, and tried again after 30 minutes, then 60, and so on.

**Test.** `TestStoppedVehicleDoesNotKeepPausingOthers`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

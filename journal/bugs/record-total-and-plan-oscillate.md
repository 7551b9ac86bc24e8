# A total, a meter and a plan started and stopped a vehicle without end

**Case.** `record-total-and-plan-oscillate`. **Found by** the independent check of the clients' record, run by a model.

**Symptom.** There were 46 changes of limits in 30 s.

**Cause and fix.** The depot asked for extra budget while a vehicle had no worst-case share, which the plan had paused. Once it had started, the request ended. Such a vehicle no longer counts.

**Test.** `TestVehicleThatThePlanPausesAsksNoBudgetForASlowNeighbour`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

# An objective made a van with enough time read `short`

**Case.** `fleet-objective-invents-shortfall`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** It needed 53 kWh of the 55 kWh that its charger delivers.

**Cause and fix.** The taper that a deferral assumes also entered the forecast. It is now a separate profile.

**Test.** `TestObjectiveInventsNoShortfall`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

# A van that was unplugged just above its target read `short`

**Case.** `fleet-target-reached-reads-short`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** It reported 82% for a target of 80%.

**Cause and fix.** An ended session gave only its energy. It now gives its state of charge too.

**Test.** `TestEndedSessionHasTheFinalStateOfCharge`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

# A brief false 100% kept an urgent van at 0 A and `ready`

**Case.** `fleet-false-full-sample-outlasts-correction`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** That lasted until the next periodic plan, although the charger reported 20%.

**Cause and fix.** One sample passed for certain, and its correction asked for no plan. An early 100% is now ignored, and a fall asks for a plan.

**Test.** `TestImplausibleReportsOfAVehicleDoNotReplaceItsDepartures`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

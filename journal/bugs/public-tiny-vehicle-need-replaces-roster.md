# A reported need of 60 Wh replaced a departure's 40 kWh

**Case.** `public-tiny-vehicle-need-replaces-roster`. **Found by** the test of public bug reports against this system, run by a model.

**Symptom.** The van read `ready` after 123 Wh, and lost its current.

**Cause and fix.** Any need above 0 was believed. One below 1 kWh is now ignored, and so is a departure within 5 minutes of the arrival.

**Test.** `TestImplausibleReportsOfAVehicleDoNotReplaceItsDepartures`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

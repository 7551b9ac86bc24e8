# A van that moved to another charger needed its whole energy again

**Case.** `fleet-charger-swap-forgets-energy`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** With 25 of 30 kWh it read `short` by 7.9 kWh.

**Cause and fix.** Only the present session counted. Consecutive sessions of one vehicle now add up.

**Test.** `TestEnergyOfAStayIsTheSumOfItsSessions`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

# Six vans on two chargers were all `on_track`

**Case.** `fleet-expected-vehicles-share-charger`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** The planned load was 66 kW on a capacity of 22 kW.

**Cause and fix.** Each expected vehicle was planned with a whole charger. Each now needs a free connector, and is `unknown` without one.

**Test.** `TestExpectedVehiclesNeedAConnectorEach`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

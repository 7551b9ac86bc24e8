# An expected van read `on_track` at a faulted charger

**Case.** `fleet-faulted-charger-reads-on-track`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** The dispatcher got no warning while another charger could still be chosen.

**Cause and fix.** Only plugged vehicles looked at their connector. An expected one now does too, and no vehicle is guessed onto a faulted or cut-off charger.

**Test.** `TestExpectedVehicleAtAChargerThatCannotChargeIt`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

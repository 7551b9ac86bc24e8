# `cost` paused a single-phase van until it was too late

**Case.** `public-cost-defers-single-phase-van`. **Found by** the test of public bug reports against this system, run by a model.

**Symptom.** Its start left time for 29 of 40 kWh, and it read `on_track`.

**Cause and fix.** A paused van gives no sample, so it kept three phases. A vehicle now waits only while its proven power suffices.

**Test.** `TestVehicleIsDeferredOnlyAsFarAsItsProvenPowerAllows`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

# A vehicle that drew nothing kept its neighbour paused

**Case.** `public-vehicle-without-draw-keeps-neighbour-paused`. **Found by** the test of public bug reports against this system, run by a model.

**Symptom.** On 10 A it kept its 6 A.

**Cause and fix.** Admission prefers the least energy, which never rose. After a minute without a draw, a vehicle is now admitted last. A pause keeps that finding, or the two would take turns.

**Test.** `TestVehicleThatDrawsNothingYieldsItsMinimum`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

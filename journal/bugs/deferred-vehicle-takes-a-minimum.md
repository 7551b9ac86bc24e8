# A plan gave one vehicle its whole fallback while another with a fallback was paused

It was listed among the known faults.

**How it showed.** A total left a depot 15 A beside a deferred vehicle. One vehicle got its fallback of 10 A, and the other, with one of 6 A, was paused.

**Cause.** What a vehicle keeps follows from equal sharing, which counts the deferred vehicle and so paused one. The freed current then went to the first rank's whole fallback.

**Fix.** Each vehicle with a protected current gets its minimum before any gets more. Both checkers have the same step.

**Test.** `TestDeferredVehicleTakesNoMinimumFromOneWithAFallback`. **Cost.** One more pass over the vehicles in each allocation with a plan.

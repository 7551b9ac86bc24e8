# A single-phase vehicle was deferred like the others of its model, and read `on_track`

It was listed among the known faults.

**How it showed.** A van with the declared battery and current of a measured three-phase van was deferred until one phase could no longer fill it.

**Cause.** Other vehicles' measurements passed for its own.

**Fix.** A vehicle with an id is deferred only by its own measurements, which the owner remembers. Vehicles without one still share a model, and are `unknown` while their need rests on it.

**What else was tried.** Measuring every vehicle in every session [raises the stops](../readiness-promises.md#what-failed) from 1.2 to 2.0, and to 3.0 on the worst night, above the target of 2.

**Test.** `TestOtherVehiclesProveNoPhases`. **Cost.** After a takeover, each vehicle with an id charges briefly once. Under an objective, most deferred vehicles without an id are `unknown`, and one can still be deferred too long.

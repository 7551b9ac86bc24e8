# After a takeover, `cost` planned a single-phase van on three phases

**Case.** `fleet-takeover-forgets-single-phase`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** Its start left time for 29 of 40 kWh.

**Cause and fix.** The measured phases were only in memory. A new owner now has no proven power, so the van charges until it is measured again.

**Test.** `TestVehicleIsDeferredOnlyAsFarAsItsProvenPowerAllows`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

# Renaming a circuit stopped its uncontrolled OCPP chargers for good

**Case.** `grants-rename-strands-uncontrolled-ocpp-charger`. **Found by** the independent test of the controller, run by a model.

**Symptom.** After a rename, a connected charger with the default trust stayed at 0 A for all 73 s observed. Only a false attestation of isolation freed it.

**Cause.** A drain ended only at ceilings of 0 A, and an uncontrolled charger always counts at its hardware maximum.

**Fix.** The owner marks the record once such a charger has stopped as far as it can. The store then moves it to its new slot, where it counts at the same ceilings.
A removed or retired one has no new slot, and still counts until it is isolated.

Moving it at the edit would have needed no new field. But a cut-off charger may go on drawing on its old wire, which is why any other charger must first acknowledge 0 A.

**Test.** `TestStoppedUncontrolledChargerLeavesItsSlotOnlyForANewOne`. **Cost.** The vehicle stops for its `min_pause_seconds`, as at a trusted charger.

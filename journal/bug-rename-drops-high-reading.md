# A rename discarded a reading above `max_base_load_amps`

**Case.** `grants-rename-drops-high-reading`. **Found by** the independent test of the controller, run by a model.

**Symptom.** A meter reported 70 A on a circuit of 100 A whose maximum was 20 A. After a rename of the circuit or its depot, the chargers got 80 A at once, and a safety cap of 100 A read `enforced` at 150 A.

**Cause.** Readings are keyed by depot and circuit id, and the check of an edit compared only configured maxima.

**Fix.** If the circuit has exactly one successor, a new id at the same depth above all its chargers, that gets a stale copy of the reading. Every other edit
that separates the reading from the chargers is ambiguous, and needs the confirmation: a removal, split, merge or swap, and a depot that is removed and added again.

A confirmation alone would have been simpler. But with the default maximum of 0 A every reading is a high one, so each confirmed rename of a metered circuit would still overdraw it.

**Test.** `TestEditKeepsAHighReadingOrNeedsAConfirmation`.

**Cost.** The copy counts until the meter reports under the new id, or an admin resets it. Moving the last charger off a circuit with a high reading needs the confirmation.

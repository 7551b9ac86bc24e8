# A rename discarded a reading above `max_base_load_amps`

**Cases.** `grants-rename-drops-high-reading`, `fixes-high-reading-moves-to-new-parent`. **Found by** the independent tests of the controller and of the first fix, run by models.

**Symptom.** A meter reported 70 A on a circuit of 100 A whose maximum was 20 A. After a rename of the circuit or its depot, the chargers got 80 A at once, and a safety cap of 100 A read `enforced` at 150 A.

**Cause.** Readings are keyed by depot and circuit id, and the check of an edit compared only configured maxima.

**Fix.** If the circuit has exactly one successor, a new id at the same position among as many circuits above all its chargers, that gets a stale copy of the reading. Every other edit
that separates the reading from the chargers is ambiguous, and needs the confirmation: a removal, split, merge or swap, and a depot that is removed and added again.

A confirmation alone would have been simpler. But with the default maximum of 0 A every reading is a high one, so each confirmed rename of a metered circuit would still overdraw it.

**Failed attempt.** The first fix chose the successor by its depth alone. An edit that also added a parent gave the reading to that parent: 150 A on 100 A.
It also ignored a circuit that kept its id and one charger, while the others went to a new circuit that may be the same wire.

**Test.** `TestEditKeepsAHighReadingOrNeedsAConfirmation`.

**Cost.** The copy counts until the meter reports under the new id, or an admin resets it. Moving a charger from a circuit with a high reading to a new or empty one, or moving its last charger, needs the confirmation.

**Later.** The deterministic simulation, run by a model, renamed a depot that had no charger left (`-edit-kind 'rename beside a high reading'`, seed 3768). That passed for a removal, so its reading
was dropped without a confirmation, and a total of 66 A read `enforced` at 72 A. A removal beside a high reading now needs the confirmation if the same write adds a depot.
Two separate writes look like a real removal and a new site.

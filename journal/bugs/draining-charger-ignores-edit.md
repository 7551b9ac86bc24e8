# A draining charger ignored a loss of trust and added phases

**Found by** the edit schedules of the deterministic simulation (`TestEditSchedules`), written and run by a model. No script on real processes exists.

**How it showed.** A cut-off OCPP charger was moved, and then given `trust: uncontrolled`. It went on counting at 11 A while it drew 16 A, and a rating
of 32 A with 37 A on it read as held. Likewise, a charger that drained in one depot and gained a phase in another was missing on that phase: 39 A on 23 A.

**Cause.** A draining slot keeps the config from before the drain. For an active slot the owner counts an uncontrolled charger at its hardware maximum,
but it never sees the new config of a draining one. Added phases reached only the slots of the edited depot.

**Fix.** The edit raises both ceilings to the hardware maximum, in the home depot and in every foreign slot. `raiseSlot` gives each draining slot the lower
trust, the higher hardware maximum and reply timeout, and all phases if the charger gains one.

**Tests.** `TestDrainingChargerLosesItsTrustByAnEdit`, `TestChargerThatGainsPhasesInAnotherDepotCountsOnAllWhereItDrains`, and `TestEditSchedules`.

**Cost.** A retired charger whose id becomes uncontrolled before it has drained must be isolated. A charger that moves to another depot and gains a phase
counts on all phases of its former depot until it has drained.

# Removing a depot took a draining charger off circuits on which it counted

**Found by** the random schedules of the deterministic simulation (seed 12009012662), written by a model.

**Symptom.** A circuit's cap of 8 A read `enforced` at 20 A. A cut-off charger had been moved to that circuit, and then the depot was removed.

**Cause.** Each edit drops the ids that the new config lacks from a draining charger's possible circuits. A removal has no config, so it dropped all of them, although the depot keeps its circuits and rules.

**Fix.** A removal leaves those circuits as they are.

**Tests.** `TestRemovedDepotKeepsTheCircuitsOfADrainingCharger`, and the seed.

# An expected van was planned on a charger that a cap had stopped

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** Beside three free chargers, it read `short` by its whole need.

**Cause.** The choice of a charger ignored caps.

**Fix.** It prefers one whose caps leave enough. A stopped charger counts like a faulted one, and a slow one makes the van `unknown`.

**Test.** `TestExpectedVehicleAvoidsCappedChargers`, and the case of this name. **Cost.** None measured.

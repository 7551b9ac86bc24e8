# Renaming a circuit stopped its vehicles

- **Case:** `topology-circuit-rename-stops-vehicles`
- **Found by:** a review of the documented exceptions, made by a model.
- **How it showed:** A circuit got another id. All its vehicles stopped for a round trip, and then for their `min_pause_seconds`, a minute on OCPP.
- **Cause:** A new id counted as a move, so its chargers drained (S13). A rename and a move of all chargers to another fuse are the same request, and [an id identifies no wire](../topology-edits.md).
- **Fix:** The two need not be told apart if the circuits keep all their values and chargers, and no id is reused. The same sum then protects either fuse. From version 6, a charger that has answered its owner skips the drain of such an edit.
  That drain would have ended within a round trip, on whichever wire the charger is.
- **First attempt:** No charger drained. Six cases of the store's tests then no longer counted a silent charger on every circuit to which it may be wired. A later edit could give its former fuse to others, so a silent charger still drains.
- **What it gives up:** That protection, for a charger that was cut off in the seconds before the edit and is not known to be silent yet. It matters only if the "rename" was a move that has not happened.
- **Two faults of that fix,** found by a model's review:
  - An offline site writes no records, so a charger that had been silent for hours still looked responsive, and skipped its drain (`sites-rename-in-outage-forgets-silent-charger`). All chargers now drain during an outage, and in a depot without an owner.
  - The preview compared fewer values than the store, and ignored the cluster's version, so it omitted vehicles that an edit stopped (`topology-preview-misses-stops-of-rename`). Both now compare one encoding, and the api node passes the version on.
- **Still open:** Renaming a depot, or a circuit in the same edit as a change of its values or of the depot's set of chargers.
  An `uncontrolled` charger drains too: its record is that of a silent one, so the store cannot tell whether it is connected. That needs a new field of the record, which is not built.
- **Tests:** That case, `TestRenamingACircuitStopsNoVehicle`, `TestOnlyASilentChargerDrainsFromARenamedCircuit` and `TestOnlyNewIDsForTheSameCircuitsAreARename`.

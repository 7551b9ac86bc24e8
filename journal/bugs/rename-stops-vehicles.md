# Renaming a circuit stops its vehicles for a round trip (open)

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Cause:** A new id counts as a move, so its chargers drain (S13).
- **Fix:** None was tried. A rename and a move of all chargers to another fuse are the same request, and [an id identifies no wire](../topology-edits.md).
- **Test:** `TestRenamingACircuitStopsNoVehicle` is expected to fail.

# A new total that does not bind pauses one vehicle to start another

- **Case:** `fixes3-dry-run-divides-other-total-again`, found by a model's test of the previews.
- **Symptom:** Under a total without room for all minimums, a second, higher total stopped a vehicle. Its dry run named other vehicles than the write changed.
- **Cause:** Ties go to the depot that has the current already, by its lowest budget. A new budget has 0 A.
- **Fix:** A budget that was never sent does not count for that.
- **Test:** `TestNewTotalThatDoesNotBindMovesNoMinimum`.
- **Cost:** None.

# A charger that was removed and added again lost its pause

- **Found by:** an independent test, run by a model, as a lead.
- **How it showed:** A vehicle that a removal had stopped restarted within 6 s when its charger was added again, despite `min_pause_seconds: 20`.
- **Cause:** The timers are in the charger's record, which the store deletes when the drain ends.
- **Failed attempt:** A ceiling of 1 A kept the drain open until the pause had ended. The test and 3,000 schedules passed. But a draining charger counts in other depots too. On real processes, a moved one then stopped a vehicle there under a cap of 6 A, and kept a safety cap of 0 A `blocked`.
- **Fix:** The owner keeps the pause of a charger that has left its depot. Native firmware also [dates the stop](takeover-loses-unstored-pause.md), which covers a takeover and another depot.
- **Test:** `TestMinimumPauseRunsFromAStopThatNoRecordHas`
- **Still open:** Those two cases with OCPP or older firmware (`TestTakeoverBetweenRemovalAndAdditionEndsNoMinimumPauseWithoutStoppedAt`). The store would have to keep the timers of removed chargers, which was not tried. A removal still ends an increase interval.

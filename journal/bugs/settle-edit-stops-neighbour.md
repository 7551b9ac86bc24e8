# A higher settle time beside a silent charger stopped a neighbour for a lease

- **Cases:** `fixes5-settle-edit-stops-neighbour`
- **Found by:** the fifth independent test of the fixes, run by a model.
- **How it showed:** A charger was cut off at 32 A, with a step to its worst-case share of 15 A. An edit raised its `settle_seconds`, and a neighbour that gets only its own share stopped for 22 to 34 s.
- **Cause:** [An unreleased fix](edit-undercounts-held-grant.md) deleted that step, because the vehicle follows it after the end of its reading. The charger then counted at 32 A until its lease ended.
- **Fix:** The step stays, with the later release time. It counts as the share again once the present readings last until that time, which is the condition that every metered grant meets (S17). The owner then stores the share again.
- **First attempt:** Keeping only the release time left stops of 6 to 13 s in a unit test with 5 s of added settle time. With both parts they are 0 to 4 s while the meter reports.
- **Tests:** `TestLongerSettleTimeOfASilentChargerStopsNoNeighbour` and `TestWithdrawnShareIsReleasedOnceItsVehicleHasSettled`. `TestWithdrawnShareCountsOnlyIfItsVehicleSettlesBeforeTheReadingsEnd` compares each `enforced` with the step that the charger holds.
- **Cost:** None.

## Still open

Both are expected failures in `TestNoVehicleStopsAlthoughThereIsRoom`. On real processes the case's stop fell from 28.4 s to 2.2 s, so it still fails.

| Stop | Why it stays |
|---|---|
| For up to the added time, the vehicle may settle only after the readings end. A grant that the charger never acknowledged counts too. | If the meter stopped then, the rating would carry the worst-case base load, those 32 A and the neighbour's share. |
| A takeover before the share is stored again counts the charger at its limit for a lease. | A record has no field for the time of that step, and the successor's readings may end before it. |

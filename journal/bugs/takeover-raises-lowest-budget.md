# A takeover stopped a vehicle in another depot of a total

- **Found by:** a sweep of the simulation, run by a model (`950014476@TestSchedules`).
- **How it showed:** At each takeover of a metered depot with a paused vehicle, a vehicle in another depot stopped for its `min_pause_seconds`.
- **Cause:** A new owner takes a paused charger for slow until it has applied a grant. Its first reports therefore asked for the worst-case base load instead of the reading, and the store moved current to it for half a second.
- **Fix:** The reported lowest budget counts such a charger as fast until it is known to be slow. The depot's own allocation is unchanged.
- **Cost:** If that charger is slow, the report is too low until its first answer is late.
- **Test:** `TestTakeoverKeepsTheLowestBudgetOfAMeteredDepotWithAPausedVehicle`. It was not run on real processes.

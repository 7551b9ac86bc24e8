# Renaming a metered circuit stopped the vehicles that rest on its reading

- **Case:** `topology-rename-of-metered-circuit-stops-vehicle`
- **Found by:** the independent test of the fixes, run by a model.
- **How it showed:** A circuit of 60 A had `max_base_load_amps` 40, a reading of 4 A and four vehicles. It got a new id, and one vehicle stopped for its `min_pause_seconds`, although the meter used the new id half a second later.
- **Cause:** Readings are keyed by circuit id, so the owner fell to the worst-case shares at once.
- **Fix:** If an edit [only renames circuits](rename-stops-vehicles.md) and drains no charger, the owner counts the reading under the new id too, with the same end.
  The copy follows the stored reading, since a later one can arrive together with the edit. Whatever the store has under the new id replaces the copy, and a further edit makes it stale.
- **Why that is safe:** The new id could denote another fuse. But the chargers answer and keep their current, so the edit has not rewired them, and the reading describes their wire as well as it did a moment earlier.
  The store is unchanged, so a successor takes the reading for stale, as before.
- **Not chosen:** Moving the reading in the store would also cover a takeover and a slow meter's repetitions. It changes what a log entry stores, for the few seconds until the meter uses the new id.
- **Tests:** That case, `TestRenamingAMeteredCircuitStopsNoVehicle`, `TestReadingOfARenamedCircuitEndsOnTime`, `TestReadingFreesNothingOnACircuitThatReplacesItsOwn`, and `meter/renames_test.go`.
- **Cost:** None known. `topology diff` still names the vehicles, because they stop if the meter keeps the old id, which gets 404.

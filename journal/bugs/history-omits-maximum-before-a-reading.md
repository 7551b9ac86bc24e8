# The history omitted an excess between a cap's start and the next reading

- **Cases:** seed 3533056479
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A cap of 26 A started while a meter had stopped and its maximum of 31 A applied. A lower reading followed after 11 ms, and the history had no excess.
- **Cause:** The owner received the start and the reading in one batch, and measured the rule after both. The ledger keeps a stale reading until the chargers have stepped, so it had no peak for the maximum.
- **Fix:** While a reading is stale, the new rules of a batch are measured before its first new reading is applied.
- **Test:** the seed.

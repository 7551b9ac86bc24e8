# Operators' batches get a safety batch refused

- **Case:** `store-operator-batches-refuse-safety-batch`, found by the independent test of the store, run by a model.
- **Symptom:** Beside six busy operator tokens, 7 or 8 of 16 large safety batches got 429.
- **Cause:** Beyond its own 64 MiB, a role competed with all others for the node's 512 MiB.
- **Fix:** A safety write now competes only with safety requests, an admin's rule write with those and its own, and a utility write with all three.
- **Test:** `TestLowerTiersDoNotReduceTheBatchesOfAHigherTier`.
- **Cost:** If all four roles saturate a node, the lowest first, their large requests hold up to 2 GiB instead of 704 MiB, plus one request each. That is computed, not measured.

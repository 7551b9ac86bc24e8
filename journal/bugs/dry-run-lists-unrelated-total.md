# A dry run listed changes under an unrelated total

- **Case:** `record3-dry-run-lists-unrelated-depots`, found by the third independent test of recorded load, run by a model.
- **Symptom:** A cap that changed nothing listed target changes on another feeder in 157 of 561 dry runs.
- **Cause:** The preview divided all totals, and so included the pending divisions of plug events elsewhere.
- **Fix:** It divides only the totals that the change reaches, directly or through overlaps.
- **Test:** `TestDryRunOmitsThePendingDivisionOfAnUnrelatedTotal`.
- **Cost:** None.

A pending division of a total that the change reaches is still listed, since those are the targets that follow the write.

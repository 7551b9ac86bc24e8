# A slow meter's reading was stale before its bound

- **Case:** `sites-slow-meter-stale-before-its-bound`
- **Found by:** the independent test of sites and meters, run by a model.
- **How it showed:** Beside a second meter, a vehicle stopped for readings that were 6.9 s late.
- **Cause:** The last repetition was at a whole second, up to 1 s before the end of the period.
- **Fix:** From version 6 it is at most 0.4 s before. At the exact end the leader would propose it too late.
- **Tests:** `TestLastRepetitionIsNearTheEndOfThePeriod`
- **Cost:** Up to five entries a second instead of one.

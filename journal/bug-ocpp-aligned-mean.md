# A clock-aligned mean passed for an overdraw

- **Found by** the independent test of connectors, run by a model. Case: `connect5-aligned-mean-passes-for-overdraw`.
- **How it showed:** After a cut, a charger that had obeyed it lost its trust, and its session and its neighbour stopped. libocpp on 2.0.1 showed it too.
- **Cause:** A `Sample.Clock` value may be the mean of its interval, and counted as the present current.
- **Fix:** Such a sample is ignored while the connection has others that are as exact.
- **Test:** `TestAlignedSampleCountsOnlyWithoutPeriodicOnes`.
- **Cost:** If those others end, an overdraw is noticed up to 150 s later.
- **What remains:** Without them, it still counts (`TestMeanFromBeforeACutShowsNoOverdrawWithoutPeriodicSamples`). Other models send a present value under that context, and it is then the only check of a cut.

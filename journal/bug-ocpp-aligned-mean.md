# A clock-aligned mean passed for an overdraw

- **Found by** the independent test of connectors, run by a model. Case: `connect5-aligned-mean-passes-for-overdraw`.
- **How it showed:** After a cut, a charger that had obeyed it lost its trust, and its session and its neighbour stopped. libocpp on 2.0.1 showed it too.
- **Cause:** A `Sample.Clock` value may be the mean of its interval, and counted as the present current.
- **Fix:** Such a sample is ignored if a periodic one that is as exact has arrived since the previous one.
- **Failed attempt:** The first version ignored them for 150 s after any other sample, even a triggered one. The next independent test had 32 A under a cap of 10 A for 100 s (`fixes13-triggered-sample-hides-overdraw`).
- **Test:** `TestAlignedSampleCountsOnlyWithoutPeriodicOnes`.
- **Cost:** An overdraw may be noticed one sample later.
- **What remains:** Without periodic ones, as directly after a reconnect, it still counts (`fixes17-reconnect-revives-aligned-mean`, `TestMeanFromBeforeACutShowsNoOverdrawWithoutPeriodicSamples`). Other models send a present value under that context, and it is then the only check of a cut.

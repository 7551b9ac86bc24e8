# A clock-aligned mean passed for an overdraw

- **Found by** the independent test of connectors, run by a model. Case: `connect5-aligned-mean-passes-for-overdraw`.
- **How it showed:** After a cut, a charger that had obeyed it lost its trust, and its session and its neighbour stopped. libocpp on 2.0.1 showed it too.
- **Cause:** A `Sample.Clock` value may be the mean of its interval, and counted as the present current.
- **Fix:** Such a sample is ignored if a periodic one that is as exact has arrived since the previous one.
- **Failed attempt:** The first version ignored them for 150 s after any other sample, even a triggered one. The next independent test had 32 A under a cap of 10 A for 100 s (`fixes13-triggered-sample-hides-overdraw`).
- **Test:** `TestAlignedSampleCountsOnlyWithoutPeriodicOnes`.
- **Cost:** An overdraw may be noticed one sample later.
- **Found by the independent test of the fix,** run by a model: a new connection has seen no periodic sample, so the mean counted again (`fixes17-reconnect-revives-aligned-mean`).
  An aligned sample above the limit now waits up to 6 s for a triggered one; see `TestAlignedSampleAboveTheLimitWaitsForATriggeredOne`. That costs those 6 s, and one more sample for the CSMS.
  Ignoring each connection's first aligned sample was not chosen: at a model without others, it would hide an overdraw for a whole interval.
- **Found by the independent test of that fix,** run by a model: a less exact triggered sample was reported first, and the owner then ignored the held one of the same second. 32 A under 16 A went unnoticed (`fixes20-triggered-lower-bound-hides-overdraw`).
  Such a sample is now discarded, and no sum is reported while one is held; see `TestOwnerGetsNoPartialSumWhileAnAlignedSampleIsHeld`.
  At two connectors, the idle one's 0 A hid the other's 32 A of the same second, in one order also at cd1c64c (`fixes20-held-sample-of-one-connector-is-ignored`). The owner now reads a higher sum of the same time; see `TestRiseOfAnOCPPSumAtOneSampleTimeCountsAndOutlastsASuspension`.
- **Found by the next such test,** which also proposed the corrections: that sum could be one connector's mean plus the other's triggered sample, which stopped a conforming station (`fixes24-mean-plus-triggered-sample-passes-for-overdraw`).
  The other means now wait too; see `TestMeanOfOneConnectorIsNotAddedToTheTriggeredSampleOfAnother`. The owner also forgot the lower sum of a suspended station during the wait, and so missed the rise (`fixes24-held-sample-of-suspended-station-is-ignored`).
- **Found by the fourth such test,** which also wrote the corrections: the mean after a departure exceeded the idle limit of 0 A, and many models trigger no sample without a transaction (`fixes27-mean-after-departure-passes-for-overdraw`).
  That first mean is now discarded; see `TestOnlyTheFirstMeanAfterTheEndOfATransactionIsDiscarded`. At such a model, an overdraw without a transaction is noticed one or two intervals later.
  Of 60 conforming stations with random departures and caps, cd1c64c declared 28 faulty, 43df515 9, and this fix none.
  A mean was also compared without the other connector's held one and discarded, so an overdraw was noticed an interval late (`fixes27-discarded-mean-delays-overdraw`); see `TestMeanThatExceedsTheLimitWithAHeldOneOutlastsTheReplacementOfThatOne`.
- **Found by the fifth,** with its correction: if a transaction ended while the status stayed `Charging`, every later mean was discarded, which hid 18 of 88 overdraws (`fixes28-ended-transaction-hides-overdraw`).
  Only a running transaction now marks the next mean. None of the 88 is then noticed more than one sample later than by cd1c64c. No other model has tested that correction.
- **Also found by the fifth:** a mean that no triggered sample replaced still counted, in the three forms of `fixes28-unreplaced-mean-passes-for-overdraw`.

| Form | Fix | Test |
|---|---|---|
| A departure, then a reconnect | The first mean of a connection may include an ended transaction too. | `TestFirstMeanOfAConnectionIsDiscardedAtAVacantConnector` |
| The mean of an ended transaction was added to the other connector's triggered sample | It is discarded even within the limit. | `TestMeanOfAnEndedTransactionIsNotAddedToTheSampleOfAnother` |
| The trigger covered only the other connector | An unreplaced mean is discarded if it has fallen and its interval includes a cut. | `TestMeanThatFallsAfterACutCountsOnlyOnceItsIntervalFollowsTheCut` |

  Discarding every mean across a cut was not chosen, because a charger that ignores the cut would then be noticed an interval late. Now only one that obeys it in part is, by one or two intervals, and only if it has neither periodic nor triggered samples.
- **What remains:** Without periodic or triggered ones, a mean that has not fallen since an earlier one of its connection still counts (`TestMeanFromBeforeACutShowsNoOverdrawWithoutPeriodicOrTriggeredSamples`). Other models send a present value under that context, and it is then the only check of a cut.

# A stuck charger without a meter counted at its lowered `max_amps`

- **Cases:** `fixes-reported-limit-above-derating`
- **Found by:** the independent test of the controller's fixes, run by a model.
- **How it showed:** Limits of 64 A under a safety cap of 48 A that read `enforced`.
- **Cause:** An excessive `limit_amps` only flagged the charger, and did not enter its floor. And a Status that named an earlier grant than the latest was believed whatever its limit, so it released the former reservation.
- **Fix:** A reported limit is a sample for `RecordExcess`, like a measurement. Under an earlier grant it must not exceed the highest unacknowledged one.
- **Tests:** `TestStuckChargerCountsAtItsReportedLimitAboveMaxAmps`, `TestExcessiveLimitUnderAnEarlierGrantReleasesNothing`
- **Cost:** None for a compliant charger.

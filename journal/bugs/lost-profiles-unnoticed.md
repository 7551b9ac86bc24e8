# Five kinds of OCPP charger kept their trust after losing their profiles

- **Cases:** `ocpp-lost-profiles-unnoticed-negative-limit`, `ocpp-lost-profiles-unnoticed-watts`, `ocpp-lost-profiles-unnoticed-divided-limit`, `edges-idle-profile-loss-keeps-trust`, `edges-unprovable-profile-loss-keeps-trust`
- **Found by:** the independent tests of OCPP and of the connectors, run by a model.
- **How it showed:** 32 A under an `enforced` cap of 0 A, or 52 A on a rating of 40 A after a second loss without a link.
- **Cause:** The proof discarded a reading with -1 or another unit, compared one connector's limit with the station's, gave up while a vehicle awaited its transaction, and needed `GetCompositeSchedule`.
- **Fix:** A negative limit means unlimited, and units are converted. A reading counts for each connector until the model shows that it is the sum. With a waiting vehicle, a reading 3 s later decides. A model that shows no limit has its guard cleared before the renewal that follows a reboot, and `Unknown` proves the loss.
- **Tests:** `TestLossOfProfilesIsProvenInEveryFormOfAReading`, `TestNegativeLimitInAReadingMeansUnlimited`, `TestGuardRenewalProvesALossAtAChargerThatShowsNoLimit`
- **Cost and remainder:** One more call for each reboot of such a model, and one more write of both profiles for each connection of a model that shows the sum. Where a transaction's start could explain the reading, the guard is cleared as well (`TestLossOfProfilesIsProvenAlthoughATransactionStartsMeanwhile`). A reply without periods counts as showing no limit.

# A deep total stopped the vehicles of a budget that was still rising

- **Case:** `fixes23-restore-stops-more-than-total-needs`, found by the independent test of the fixes, run by a model.
- **How it showed:** A total of 40 A that was deleted after the backup returned over eight vehicles. When the six offline chargers answered, four vehicles charged although six minimums fitted.
- **Cause:** Unconfirmed ceilings pause no vehicle, but only while all minimums fit. Otherwise each owner went by its budget, which those ceilings had taken to 0 A. The next division then broke its ties by that budget, and so moved the pause to a third vehicle.
  Before the confirmation, none of them could restart. Without a restore, a takeover or a site's restart caused the same stops for a moment.
- **Fix:** While any depot has such current, a second division runs without it. A budget tells its owner the share of that division, or the one that it is rising to, as `kept_amps`. Running vehicles keep their minimums within that. Ties go by that share too.
  As before, the store counts their current as held, so no other budget rises into it.
- **Tried first:** Without the ties, five vehicles charged.
- **Tests:** `TestRisingBudgetKeepsTheVehiclesOfItsShare`, `TestClosureUnderADeepTotalKeepsTheVehiclesThatHadRoom`, and the script.
- **Cost:** A second division while ceilings are unconfirmed. The fix takes effect at version 6.

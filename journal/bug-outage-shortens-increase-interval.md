# An outage shortens the increase interval

- **Cases:** `fixes7-outage-shortens-increase-interval`
- **Found by:** the seventh independent test of the fixes, run by a model.
- **How it showed:** A link outage of 7 s delayed an increase. The next followed after 7.8 s, although `min_increase_interval_seconds` was 15 (B17), as on cd1c64c.
- **Cause:** `Vehicle.RecordGrant` starts the interval when the grant is issued, and not when its resend arrives.
- **Fix:** None. The bug is open, and no fix has been tried.
- **Test:** That case, as an expected failure in `TestOpenBugs`.

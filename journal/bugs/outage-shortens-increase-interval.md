# An outage shortened the increase interval

- **Cases:** `fixes7-outage-shortens-increase-interval`
- **Found by:** the seventh independent test of the fixes, run by a model.
- **How it showed:** A link outage of 7 s delayed an increase. The next followed after 7.8 s, although `min_increase_interval_seconds` was 15 (B17), as on cd1c64c.
- **Cause:** `Vehicle.RecordGrant` started the interval when the grant was issued, and not when its resend arrived.
- **Fix:** The interval starts again when the charger reports the increase.
- **Tests:** `TestOutageShortensNoIncreaseInterval`, and that case in `TestFixedBugs`.
- **Cost:** Each interval is longer by the time until that report, and one that takes over 0.1 s causes another write.
- **Lost coverage:** Seed 701 caught the mutation "S13 edit keeps the lower reservations of a draining charger" until this fix. Since then 20,000 schedules miss it, for a cause that is not traced. That rule is unchanged, and no test of the reconciler covers it.

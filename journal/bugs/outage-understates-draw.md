# An outage's `max_amps` left out what the site cannot lower

- **Found by** a review of the manual, run by a model.
- **How it showed:** Two chargers of 32 A ignored their limits at an offline site, and status said that the depot may draw 50 A.
- **Cause:** The figure was the present offline limit.
- **Fix:** It is the highest of that limit, an earlier one that the site may still have, the worst-case base load with the chargers that follow no limit, and the site's last report of its fallbacks.
- **Tests:** `TestOutageCountsTheChargersThatIgnoreTheirLimits` and `TestOutageCountsAnOfflineLimitThatTheSiteMayStillHave`. It was not run on real processes.
- **Cost:** None. The part from the store's own records takes effect at version 6.

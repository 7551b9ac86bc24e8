# A site's lowered rating freed current that it still held

- **Found by** a sweep of the deterministic simulation (`820001891@TestSiteSchedules`).
- **How it showed:** 36 A under an enforced total of 30 A. A site held 30 A when its rating fell to 23 A. A second edit moved a charger, and the store gave 7 A to another depot.
- **Cause:** An edit outdates the depot's report, so the store counts its ceilings. The [fix for closed sites](closed-site-fills-total.md) bounded those by the rating, and took the new one as soon as the site had written under it. But a site that has heard of a rating need not have reached it. This was a regression of that fix.
- **Fix:** The rating bounds the estimate only down to what the depot held, as it already did for a report. Only a report lowers that amount.
- **Also considered:** keeping `Delegation.earlier_bounds` until the rating holds. The store has no proof of that, since a site's sum ceilings prove nothing (D9), and a closed site has no delegation.
- **Test:** `TestLoweredRatingFreesNothingThatASiteStillHolds`, and the site sequence "edit before a lowered rating holds", which failed in 4 of 1,000 schedules. It has a mutation.
- **Cost:** Between an edit and the next report, a lower budget of a site frees no current.

# A total read enforced while a site under it was offline

- **Found by** a sweep of the simulation, run by a model: seed 3005162 of `TestSiteEditSchedules`.
- **How it showed:** A charger ignored its limits at an offline site, and drew 32 A under a total of 3 A that the store took for enforced.
- **Cause:** The site's last report stayed a proof for the whole outage.
- **Fix:** An outage withdraws it, until the site reports on a later version. See [offline sites in totals](../offline-sites-in-totals.md).
- **Test:** `TestOfflineSiteProvesNoTotalUntilItReportsAgain`, and the oracle's check after each commit.
- **Cost:** Each outage is a gap in the history of the site's totals.

# An offline site filled a new total

- **Found by** the independent test of site nodes, run by a model.
- **How it showed:** A site with a rating of 100 A counted at 320 A in a new total of 300 A, so arrivals elsewhere got 0 A. A later tester showed the same after an edit of its depot.
- **Cause:** A depot without a report counts at its stored ceilings, and a site's are its chargers' `max_amps`.
- **Fix:** It counts at its rating, and after one lease at its offline limit. See [offline sites in totals](../offline-sites-in-totals.md).
- **Test:** `TestNewTotalCountsAnOfflineSiteAtItsRatingAndThenAtItsOfflineLimit`, `TestEditOfAnOfflineSiteAddsOnlyItsOwnLoad`, and the scripts `sites-offline-site-starves-new-total` and `sites-edit-of-offline-site-freezes-total`.
- **Cost:** A new total below that bound stops the other depots, even if the site is idle. One stored field, from version 6 on.

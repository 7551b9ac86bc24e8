# A scrape of a starting site node raced with its construction

- **Found by** CI, where the race detector failed `TestSiteKeepsItsRecordsThroughARestartInAnOutage` once.
- **Cause:** A node serves `/metrics` before its role starts. `NewSite` registered the controller's collectors, and only then set the fields that make it a site.
- **Fix:** The collectors and the checks are registered last. The other roles' collectors read only what is set before them.
- **Failed attempt:** An end-to-end test that scraped each role without a pause through its restarts. It passed on the faulty code, because the window lasts microseconds, and the next registration orders all later scrapes. It was not kept.
- **Test:** `TestSiteIsCompleteBeforeItsMetricsAreRegistered`, which the race detector failed before the fix.
- **Cost:** None.

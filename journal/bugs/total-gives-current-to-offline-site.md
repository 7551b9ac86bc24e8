# A total gave freed current to an offline site

- **Found by** the independent test of site nodes, run by a model.
- **How it showed:** A vehicle left south, the store raised north's budget in its outage, and the next vehicle in south got 0 A.
- **Cause:** The division went on serving the site's last demand, and only a report could release that current.
- **Fix:** A site in an outage claims only what it holds, and gets no spare current. See [offline sites in totals](../offline-sites-in-totals.md).
- **Test:** `TestOfflineSiteGetsNoFreedCurrent`, and the script `sites-total-gives-current-to-offline-site`.
- **Cost:** None known.

# A scheduled total gave a site 0 A

- **Found by** the independent test of site nodes, run by a model.
- **How it showed:** A secured total of 200 A went wholly to a depot without vehicles. The site went offline, and its vehicles stopped at the start.
- **Cause:** A distant start is divided by fallbacks. A central owner reports its offline limit for those, and a site reported only the configured ones.
- **Fix:** The assignment has `site_node`, and such a depot reports its offline limit. See [offline sites in totals](../offline-sites-in-totals.md).
- **Test:** `TestScheduledTotalGivesASiteItsOfflineCurrent`, and the script `sites-scheduled-total-gives-site-nothing`.
- **Cost:** A site now also keeps the budget that its plan defers, as the manual says.

# A site's `kept_amps` ignored the base load

Case: `sites-site-overstates-kept-amps`. Found by the independent test of the site nodes, run by a model.

**How it showed.** Status said that the vehicles would keep 100 A, and they kept 30 A. Each circuit's figures counted only fallbacks.

**Cause.** The figure was the lower of the present current and the root's offline limit.

**Fix.** The site allocates once with all offline limits as caps and without readings. The depot and each circuit report that result.

**Test.** `TestSiteReportsWhatItWouldKeepBesideTheBaseLoad`.

**Cost.** One allocation for each summary of a site.

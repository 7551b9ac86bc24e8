# A charger that left a site's depot stayed at that site

Case: `sites-moved-charger-stays-at-site`. Found by the independent test of the site nodes, run by a model.

**How it showed.** Two chargers that moved to a depot without a site drained, and then never got current.

**Cause.** The site's gateway knows only its own depot, so it refused them as `unknown_charger`. A refused charger starts again at its first address.

**Fix.** A site closes such a connection with `site_owned`, after which the charger tries its second address.

**Test.** `TestSiteSendsAChargerOfAnotherDepotToTheCentralGateways`.

**Cost.** A mistyped id at a site no longer counts as `unknown_charger`, and retries sooner.

# A site's shutdown stopped the vehicles of other depots

Case: `sites-site-shutdown-stops-other-depots`. [The account of a site's restart](sites-site-restart-stops-ocpp-vehicles.md) covers it.

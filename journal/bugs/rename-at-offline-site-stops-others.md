# Renaming a circuit of an offline site stopped the other depots

- **Found by** the independent test of the fixes of site nodes, run by a model. It was a regression against v0.5.0.
- **How it showed:** An offline site held 60 A of a total of 120 A. After its panel got another id it held 200 A, and all four vehicles of the other depot stopped.
- **Cause:** One number said both that an edit outdates the depot's report and how much load it adds. It had the whole ceiling of each charger whose circuits had changed.
- **Fix:** Those are two results now. A charger whose record and possible phases are unchanged outdates the report and adds 0 A, because the site's budget caps the sum of all its chargers.
- **Test:** `TestRewiringAtAnOfflineSiteAddsLoadOnlyOnOtherPhases`, and the script `sites-rename-at-offline-site-stops-others`.
- **Cost:** None known. A charger on other phases still adds its whole ceiling.

# An offline site priced energy by a tariff that had been replaced

Found by the model that made [the store keep former tariffs](record-tariff-change-reprices-energy.md), while it looked for the same mistake elsewhere.

**How it showed.** The price rose from 0.10 to 0.90 EUR while a site was cut off. The next session cost 0.10 EUR a kWh. Daily market prices meet this in any outage that spans an upload and its first hour.

**Cause.** An owner prices its reports when it makes them, and an offline site has only the tariff from before its outage.

**Fix.** The record store's leader replaces the prices of the last 48 hours in a site's report with those of its control state, before it proposes the report.

**Rejected.** The site could price its spool again when it sends it. That would have to wait for the new tariff, which a site whose depot has another owner never gets.

**Tests.** The script of this name, and `TestSiteReportGetsTheTariffsOfItsOutage`.

**Cost.** The leader decodes a tariff for each report of a site that has readings.

**What remains.** Energy from over 48 hours before the link returns keeps the site's prices. `TestKnownFaultOfATariffEarlyInALongOutage` is expected to fail. Keeping former tariffs for as long as a spool may wait would have no bound.

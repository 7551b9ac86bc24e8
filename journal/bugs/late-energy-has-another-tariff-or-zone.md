# Late energy got the price of an earlier tariff, or the windows of a later time zone

It was listed among the known faults.

**How it showed.** A tariff that changed over 48 hours before an offline site returned did not apply until those last 48 hours. After a change of a depot's time zone, unreported energy was priced in the new one.

**Cause.** The history of tariffs ended after 48 hours, and had no zones.

**Fix.** A depot with a site node keeps its history up to the limits of its size, and the store prices the whole of a site's report. A time that the history has lost gets no price. A change of the zone ends an element of the history, and names the old zone in it.

**What else was considered.** The long history for all depots would take 100 MB with 4,000 depots and prices by quarters of an hour.

**Test.** `TestSiteReportGetsTheTariffsOfItsOutage`, `TestOnlyADepotWithASiteNodeKeepsOldTariffs`, `TestWindowsApplyInTheTimeZoneOfTheEnergy`. **Cost.** Up to 25 kB of control state for each site.

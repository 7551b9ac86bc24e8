# A site kept fallbacks that exceeded its offline limit

Case: `sites-site-fallbacks-ignore-observed-maximum`. Found by the independent test of the site nodes, run by a model.

**How it showed.** A reading of 70 A replaced a stated maximum of 40 A. After the site's death the depot drew 130 A under an offline limit of 100 A, and status said 100 A.

**Cause.** A site granted the configured fallbacks, which the topology fits only beside the stated maximum. Nothing lowered them, and the simulation excused exactly that.

**Fix.** Every 2 s a site fits its fallbacks with the divider of the central owners, beside the worst-case base load and the chargers that it cannot lower.

**Tried and reverted.** `outage.max_amps` took the sum of the fallbacks in the site's last report, if that was above the limit. That report is up to 2 s old. In 6 of 8 runs it still had two OCPP chargers at their maximums from before their setups, and the figure then stayed for the whole outage. So it is the offline limit, which a charger that the site cannot lower can exceed.

**What else was considered.** Fallbacks that follow the vehicles, as at a central owner, would need a delegated fallback ceiling of `max_amps` for every charger. Each closure would then stop more vehicles.

**Test.** `TestAnyOwnerFitsTheFallbacksToAnObservedMaximum` runs the same schedules with both kinds of owner, and has a mutation. `checkKeptCurrent` has lost its excuse for sites. `checkSiteLimits` excuses high fallbacks only for two leases after an update, or beside a charger that the site cannot lower.

**Cost.** One pass over a site's chargers every 2 s. Beside an uncontrolled or a silent charger, a neighbour can now lose its fallback.

# A total omitted an OCPP charger that an edit had just added

- **Cases:** `total-omits-ocpp-charger-added-at-offline-site`, `total-reads-enforced-after-added-ocpp-charger`
- **Found by:** the independent test of totals, run by a model.
- **How it showed:** An edit added an OCPP charger of 32 A at an offline site. The other depot kept its 50 A, so 132 A counted under a total of 100 A for the whole outage.
  In an online depot, an exceeded total read `enforced` until the owner's next write.
- **Cause:** Such a charger counts at its hardware maximum until its setup (O6), but only its owner raised its ceilings. The store saw a record of 0 A, and kept the depot's report.
  Ending `planned` had the same effect.
- **Fix:** From version 6, an edit raises the ceilings of each OCPP charger that has no setup and is not planned, as the owner's next write would. That withdraws the report, and adds the load for an offline site.
  It does so only in a depot under a total or with a site node, since the store judges no other depot's load.
- **Not chosen:** Only withdrawing the report would have fixed the status. But the estimate of an offline site is bounded by its ceilings, so the charger would not have counted there.
- **Tests:** Those cases, `TestEditThatLeavesAnOCPPChargerWithoutASetupWithdrawsATotal` and `TestOCPPChargerThatIsAddedAtAnOfflineSiteCountsOnceAtItsMaximum`.
- **Cost:** Such an edit can stop vehicles in other depots while the site is offline. `planned` avoids that.

# A closed site's unreachable chargers filled a total for ever

- **Found by** the independent test of site nodes, run by a model, as a lead from the code. The script that shows it was written with the fix.
- **How it showed:** A depot with ten OCPP chargers of 32 A behind 100 A lost its site and its network. After `close-site` it held 320 A of a total of 300 A, and six vehicles in another depot got 0 A.
- **Cause:** A delegated record has `max_amps` as the fallback of an OCPP charger, which may lose its clock (O10). The successor reported the sum of those, and only a site's reports were bounded by the rating (D12).
- **Fix:** That bound also applies to a successor that still counts a site's ceilings, and to the store's own estimate. Such a report proves no total.
  The bound never falls below what the depot holds, so spare current raised it with each division. An unproven budget now gets none.
- **Test:** `TestClosedSiteHoldsNoMoreThanItsRating`, and the script `sites-closed-site-fills-total`.
- **Cost:** None known. The fix takes effect at version 6.

## After the removal of `site_node`

The bound first applied only while the depot had `site_node`, so that edit stopped the other depot's vehicles again (`sites-closed-site-bound-ends-with-site-node`). It now goes by the records alone.
Those of a closure and of a restore look the same, and a rating bounds both, so no new field tells them apart. The cost is that a new total does not read `enforced` while a released
depot's unreachable chargers count for more than its rating and its budget.

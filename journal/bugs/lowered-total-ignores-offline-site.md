# A lowered total stayed exceeded beside an offline site

- **Found by** the independent test of site nodes, run by a model.
- **How it showed:** A safety total fell from 128 A to 80 A. The reachable depot was cut to 40 A beside the site's 64 A.
- **Cause:** The division claimed the site's last demand, as if it could be cut.
- **Fix:** A site in an outage is a fixed load. See [offline sites in totals](../offline-sites-in-totals.md).
- **Test:** `TestLoweredTotalCutsTheReachableDepotFurther`, and the script `sites-lowered-total-ignores-offline-site`.
- **Cost:** The reachable depots take the whole cut.

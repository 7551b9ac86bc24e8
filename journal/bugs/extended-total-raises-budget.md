# A later end of a total granted a site's current twice

- **Found by** the independent test of site nodes, run by a model.
- **How it showed:** North held all of an enforced 96 A and went offline. After a new `end_time`, south rose to 48 A.
- **Cause:** A new schedule gave each delegated depot a fresh budget, which passed for that of a joining depot.
- **Fix:** The budget is renewed, and the site's last report bounds it until the old end. See [offline sites in totals](../offline-sites-in-totals.md).
- **Test:** `TestExtendedTotalRaisesNoBudgetOfAnOnlineSite`, `TestExtendedTotalKeepsItsDivisionUntilAnOfflineSiteEndsItsBudget`, and the script `sites-extended-total-raises-budget`.
- **Cost:** One stored field, from version 6 on.

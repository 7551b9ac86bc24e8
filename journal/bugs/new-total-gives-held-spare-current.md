# A new total gave out spare current that a slow charger still held

- **Found by** an independent test of earlier fixes, run by a model, which saw a new total exceeded by 3 A for 4 s once.
- **How it showed:** A directed sequence saved a total near the present load, beside a charger that takes 4 s for a cut, while vehicles came and went. In 3 of 4,000 schedules the sum then rose above both the total and its earlier value. The total did not read `enforced` meanwhile.
- **Cause:** A depot's first budget may use all that its ceilings hold, or its vehicles would stop. That also applied to the spare current, which the division computes from targets, while a slow charger is still above its target.
- **Fix:** Only the share may come from the ceilings. Spare current waits until the reports have freed it.
- **Test:** `TestNewTotalGivesNoSpareCurrentThatAnotherDepotMayHold`.
- **Cost:** An arrival in the first moments of a total waits for a division. The fix takes effect at version 6.
- **Still open:** One of those three schedules remains, with 44 A under 43 A before the total is `enforced`. A depot's share can be above what it draws yet. Only its owner could tell, by granting no increase until the whole total holds.
  That would keep every arrival in the fleet waiting for the slowest charger of any depot, and was not built.

**No fix is possible** for the rest of it. We traced the 86 failures of `TestKnownFaultOfAnIncreaseUnderANewTotal` in 400 schedules. In each, the owner had sent increases under the previous rule version, before its budget arrived.
Only a confirmation for each increase could exclude that, and a total could still be saved while that confirmation travels. An owner's pause of all increases would come too late in each of those schedules.

# Limits outlasted a reading that a clock step or a reset had ended

- **Cases:** seeds 9300006105, 9300000760 and 9300009266 of `TestSequences`
- **Found by:** directed sequences of the simulation, written by a model from the known faults.
- **How it showed:** 80 A on a rating of 75 A after a step back of the store's clock, and 72 A on 69 A after the reset of a reading that a clock step had allowed early. Each needs two meters and a cut-off charger.
- **Causes:**
  1. After a step back, the store marked only new readings as stale. The stopped meter's reading stayed valid for a successor, although the owner had let the limits move on.
  2. The owner asked whether the caps held without a reset reading before it had taken that reading out of the base load. They always did, so one charger's limit moved to the other meter's reading while its neighbour only fell to its worst-case share.
  3. A successor took a reset or stale reading for one on which no limit rests.
- **Fix:** The store marks all of the depot's readings. The owner decides a Step later. For the first 10 s, a successor that inherits such a reading grants only worst-case shares on a circuit that exceeds its cap.
- **Tests:** `TestNoLimitMovesFromAResetReadingToAnotherBeforeTheCapsHold` (causes 2 and 3), `TestSequences`. Without the store's change, 13 of 24,000 schedules of the two steps back fail, and with it none.
- **Rejected:** Bounding the store's end of a reading by the owner's clock changed no result in those 24,000. Taking an inherited reset for an outdated reading would delay the cuts beside a silent charger by 10 s.
- **Not a bug:** The known faults also listed a restore from a backup without readings. `assumeLostReadings` covers it, and 15,000 schedules of its new sequence pass.
- **Cost:** Up to 10 s at the worst-case share after such a takeover.

# A moved charger drained with its old `settle_seconds`

**Found by** reading, in the independent test with recorded load, run by a model. It has no script, and was reproduced in the store's state only.

**Symptom.** One edit moves a charger and raises its `settle_seconds`. Its owner then frees its current after the old, shorter time.

**Cause.** A draining slot keeps the charger's old config. The edit lengthened the stored hold, but not the hold that the cut to 0 A starts.

**Fix.** Each draining slot of the charger, in any depot, takes the longer settle time.

**Test.** `TestDrainingChargerTakesALongerSettleTime`. **Cost.** Such a move takes as much longer.

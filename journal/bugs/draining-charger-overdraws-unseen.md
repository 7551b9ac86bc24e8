# A draining charger's overdraw reached neither the renamed depot nor a total

**Case.** `suspects-draining-charger-overdraws-unseen`. **Found by** the follow-up of the independent tests' leads, run by a model.

**Symptom.** A charger stopped answering, its depot was renamed, and it then reported 32 A under a limit of 20 A. The renamed depot raised its neighbour: 64 A on 40 A.
With the depot removed instead, a safety total of 40 A read `enforced` at 52 A.

**Cause.** Three places assumed that a draining charger's ceilings only fall, since it is granted only 0 A. Its foreign slots got only decreases. Such a slot
ended with its own lease, although the charger had not drained. And a removed depot never counted above its last report.

**Fix.** The store detects a rise of a draining record in one place, `applyDepotWrite`. It copies the record to all foreign slots, which voids their sum ceilings and
their depots' reports on totals, and it discards the last report of a removed depot. A foreign slot stays, and follows later edits, until the home slot is released.

**Tests.** `TestRiseOfADrainingChargerReachesItsForeignSlot`, `TestRiseOfADrainingChargerReachesTheTotalOfItsRemovedDepot`.

**Cost.** Status lists `CHARGER@DEPOT` for as long as the charger drains, even at 0 A.

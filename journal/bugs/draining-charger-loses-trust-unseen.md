# A draining OCPP charger's loss of trust reached neither the renamed depot nor a total

**Case.** `suspects-draining-charger-loses-trust-unseen`. **Found by** the follow-up of the independent tests' leads, run by a model.

**Symptom.** A charger returned without profiles after its depot was renamed or removed. Its old depot counted 32 A, but the new one and the total 20 A. So 52 A flowed under an `enforced` 40 A.

**Cause and fix.** Those of the [unseen overdraw](draining-charger-overdraws-unseen.md). The owner raises the ceilings of a charger that loses its trust, and the store now passes on any rise.

**Tests.** `TestRiseOfADrainingChargerReachesItsForeignSlot`, `TestRiseOfADrainingChargerReachesTheTotalOfItsRemovedDepot`. **Cost.** None.

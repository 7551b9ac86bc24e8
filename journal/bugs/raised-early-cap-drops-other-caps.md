# Raising an early cap dropped the other safety caps of its batch

- **Found by** an independent review of [early updates](../early-updates.md), run by a model.
- **How it showed:** A batch saved safety caps of 8 A and 12 A behind a large update, and a later write raised the first to 30 A. The charger kept 30 A until the large update had arrived.
- **Cause:** An early update has only the lowest cap of each scope. The owner kept one early cap for each rule id, so the 30 A replaced the only trace of the 12 A.
- **Fix:** The owner keeps each version until it has applied that revision.
- **Also considered:** sending all caps of a batch early. Their number has no bound in the depot's size.
- **Test:** `TestRaisingAnEarlyCapKeepsTheOtherCapsOfItsBatch`. It was not run on real processes.
- **Cost:** Raising an early cap waits for the large update, as deleting it already did.

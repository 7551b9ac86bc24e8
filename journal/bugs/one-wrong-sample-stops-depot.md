# One wrong sample stopped every vehicle on a circuit

- **Cases:** `fixes-one-wrong-sample-stops-depot`
- **Found by:** the independent test of the controller's fixes, run by a model.
- **How it showed:** One `measured_amps` of 200 from a 32 A charger left its three neighbours at 0 A until a reset. No release had this: the fix of [a lower `max_amps`](lower-max-amps-frees-overdrawn-current.md) caused it.
- **Cause:** The charger's floor in the ledger was its highest plausible sample, and anything up to 80 A or the rating was plausible.
- **Fix:** `RecordExcess` counts a sample at once only up to the exposure, which costs the neighbours nothing. Above that it counts the lowest of consecutive samples over 3 s.
- **Rejected:** A bound of 80 A for chargers with a `max_amps` of at most 80 A. It would still stop a depot rated 63 A, and undercount a large charger that was derated before it was caught.
- **Tests:** `TestOneWrongSampleLowersNoNeighbour`
- **Cost:** A draw above `max_amps` counts one Status later, which is about 5 s ([status goes by the first](unproven-draw-reads-enforced.md)). A meter that keeps reading too high still lowers the neighbours, because it looks like a real overdraw.
- **In the simulation:** Seed 120000408121 of `TestEditSchedules` shows that cost: a rating read `enforced` 1.9 s after the first sample. The oracle waits until the store has the draw, but took the limit ceiling of a restore for that. It now goes by the fallback ceiling.

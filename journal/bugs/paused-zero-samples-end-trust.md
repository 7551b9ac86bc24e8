# A charger that truthfully sampled 0 A lost its trust

- **Found by** a sweep of the simulation, and reproduced on real processes, both by a model (`seeds-zero-samples-end-trust`).
- **How it showed:** A vehicle drew nothing for three samples and was then paused. After 150 s its charger counted at 32 A, and the neighbour fell from 24 A to 0 A.
- **Cause:** After three samples below 1 A in the state `Charging`, the gateway discarded all further ones, since they may be kilowatts without their unit. The [earlier fix](zero-samples-withdraw-trust.md) covered only an unknown limit.
- **Fix:** Such a sample is discarded only if its value depends on the unit of a power. Any other counts as having arrived, and is a lower bound. The owner no longer takes a lower bound of 0 A for proof of a stop.
- **Not taken:** Exempting pauses. That misses a vehicle that draws nothing under a higher limit, and reads an unknown draw as 0 A.
- **Tests:** `TestSamplesWithoutCurrentArriveAsALowerBound`, and `TestAcceptedStopEndsNoDrainWhileTheChargerContradictsIt` for the owner.
- **Cost:** A charger whose meter always reads 0 keeps its trust, with a warning. Its messages equal those of a vehicle that draws nothing.

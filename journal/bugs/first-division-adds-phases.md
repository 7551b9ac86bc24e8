# A total's first division added the loads of different phases

- **Found by:** the deterministic simulation, run by a model (seed 21000131949 of `TestTotalSchedules`). It was not run on real processes.
- **How it showed:** A new total of 21 A stopped a vehicle although two depots needed only 10 A and 6 A (P8).
- **Cause:** Before a depot's first report, `newClaim` added the highest phase of its silent chargers to the highest phase of its vehicles' minimums.
- **Fix:** It adds them by phase, from format version 4 on. A budget still rises only into what the others may hold (S16).
- **Tests:** The seed, and `TestFirstDivisionAddsSilentChargersAndVehiclesByPhase`.
- **Cost:** One more pass over the depot's records in that division.

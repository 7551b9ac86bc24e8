# A sample from before an increase held a vehicle at 9 A instead of 32

- **Found by** a run of `peak` with 150,000 OCPP chargers and a CSMS, started by a model ([the entry](../ocpp-cpu.md#with-a-csms)).
- **How it showed:** One charger stayed at 9 A instead of 32 A for the last 18 s of the run, which violates P4. It began about a minute after the first samples.
- **Cause:** Two samples a minute apart that are far below the limit lower a vehicle to its draw plus 3 A. The owner compared each with the limit of the `Status` that carried it. A sample of 6 A under a limit of 6 A
  can arrive beside a limit of 32 A, if it waits in the charger's queue or if the gateway merges two statuses. The run's history was not kept, so we inferred this cause from the 9 A and the minute, and reproduced it only in the test.
- **Fix:** A sample that is dated before the latest increase counts against the lowest limit since the previous sample. That can only delay the lowering of a vehicle. The check for an overdraw keeps the higher limit.
- **Test:** `TestSampleFromBeforeAnIncreaseShowsNoUnusedCurrent`.
- **Cost:** 16 bytes for each OCPP charger.

# `topology apply` saved most of a change that exceeds the fleet's limits

- **Found by:** the independent test of the clients, run by a model, by reading.
- **Symptom:** With 8,500 depots stored, `--partial` with 12,000 more passed its dry run, saved 8 of 9 parts and then got 422.
- **Cause:** The store checks each part's dry run against the stored topology alone.
- **Fix:** The CLI adds up the depots and chargers after each part before it sends any. The same command now saves nothing.
- **Test:** `TestPartsThatTogetherExceedTheFleetsLimitsAreNotSent`.
- **Cost:** Depots that the change removes count, as in a single write. Near the limit they must be removed first.

The topology omits the depots that still drain from an earlier change, and the store counts them. If only they exceed the limit, the command still stops at that part, says so and exits with 1.

# `topology apply` saved most of a change that exceeds the fleet's limits

- **Found by:** the independent test of the clients, run by a model, by reading.
- **Symptom:** With 8,500 depots stored, `--partial` with 12,000 more passed its dry run, saved 8 of 9 parts and then got 422.
- **Cause:** The store checks each part's dry run against the stored topology alone.
- **Fix:** The CLI adds up the depots and chargers after each part before it sends any. The same command now saves nothing.
- **Test:** `TestPartsThatTogetherExceedTheFleetsLimitsAreNotSent`.
- **Regression:** `fixes9-apply-refuses-replacement-of-drained-depots`, found by a model's test of this fix. The first version still counted the depots that the change removes, and refused a replacement that the store accepts (`TestRemovedDepotLeavesRoomForALaterPart`).
- **Cost:** None.

The store also counts the removed depots that still drain, and the CLI cannot know for how long. If only they exceed the limit, the command still stops at that part, says so and exits with 1. A later run saves the rest.

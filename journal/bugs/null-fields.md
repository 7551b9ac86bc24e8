# `null` creates an unlimited token, and drops a schedule

- **Cases:** `clients-null-depots-creates-unlimited-token`, `store-null-schedule-is-accepted`, found by the independent test of the clients and the independent test of the store, run by a model.
- **Symptom:** `"depots": null` gave a token for all depots, and a blank `end_time:` a cap without an end.
- **Cause:** The decoder read `null` as absent for lists, mappings, times and most strings. The Go client dropped a token's empty list.
- **Fix:** No field takes `null`, as the manual said. The Go client sends empty `depots`, `labels` and `phases`, which the server refuses. An empty `time_zone`, `protocol` or `firmware_version` is refused too.
- **Test:** `TestEveryFieldRefusesNull`, `TestEmptyFieldWidensNothing`.
- **Cost:** Harmless uses such as `parent: null` are refused as well.

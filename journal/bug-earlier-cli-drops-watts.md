# `rule set` of the first release drops a cap in watts

- **Found by:** a review of the documented exceptions, made by a model. It has no script.
- **Symptom:** That CLI replaced a rule with `max_watts` without showing the loss or asking for `--loosen-safety`.
- **Cause:** The guard against earlier Go clients covered batches only.
- **Fix:** It now covers the `PUT` of one rule too.
- **Test:** `TestPutOfAnEarlierGoClientDropsNoCapInWatts`.
- **Cost:** The second release's `rule set`, and Go programs that look the same, need a reason or `allow_loosening=true` to remove such a field.

An old client with its own `User-Agent` is not covered. Its request equals that of any current program that means to remove the field.

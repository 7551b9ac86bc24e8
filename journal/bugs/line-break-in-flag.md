# A list flag drops all values after a line break

- **Case:** `fixes-line-break-in-flag-widens-scope`, found by the independent test of the api's fixes, run by a model.
- **Symptom:** `--labels "$(cat FILE)"` created a token that had only the first label.
- **Cause:** pflag reads one CSV record.
- **Fix:** The root command refuses a line break inside the value of a list or label flag.
- **Test:** `TestOnlyAmbiguousArgumentsAreRefused`.
- **Cost:** None.

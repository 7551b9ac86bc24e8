# `rule set` drops all but the last value of a repeated flag

- **Case:** `clients-repeated-flags-drop-scope`, found by the independent test of the clients, run by a model.
- **Symptom:** `--depot north --depot south --max-amps 0 --wait` reported `enforced` while north kept 64 A.
- **Cause:** pflag lets the last value win, also for a label key.
- **Fix:** The root command refuses two different values of a flag or key. It checks after parsing, because shell completion parses each flag twice. `--wait-timeout` needs `--wait`.
- **Test:** `TestNoFlagDropsAValue`.
- **Cost:** A later flag no longer overrides an earlier one in the operator's commands and `init`.

I first exempted only the nodes, whose environment file overrides their unit. That broke an end-to-end test that overrides a flag of `dev`. It and the test tools select no scope, and are exempt now.

# `--sequence` reads a zero-padded counter as octal

- **Case:** `edges-sequence-flag-is-octal`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** 0010 was saved as 8, and 0009 was refused.
- **Cause:** pflag infers the base of an integer.
- **Fix:** The root command makes every integer flag decimal.
- **Test:** `TestEveryIntegerFlagIsDecimal`.
- **Cost:** Flags no longer take `0x10` or `1_000`.

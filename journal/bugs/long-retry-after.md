# A proxy's `Retry-After` makes the CLI wait for hours

- **Case:** `edges-retry-after-hangs-cli`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** A safety `rule set` printed nothing for over 130 s.
- **Cause:** The client slept for any `Retry-After`.
- **Fix:** Above 10 s it returns the error, which has the value.
- **Test:** `TestLongRetryAfterIsReturnedWithoutAWait`.
- **Cost:** A program that accepts a longer wait must repeat the call itself.

# One invalid topology exhausts an api node's memory

- **Case:** `stress-error-messages-exhaust-api-memory`, found by the independent stress test, run by a model.
- **Symptom:** A body of 0.5 MB ended the process.
- **Cause:** Each of 1,000 errors repeated a depot id of 500,000 bytes.
- **Fix:** Messages shorten each id of the input. `Errorf` cannot shorten all its arguments, because some are whole messages.
- **Test:** `TestErrorsDoNotRepeatAnOverlongID`.
- **Cost:** None.

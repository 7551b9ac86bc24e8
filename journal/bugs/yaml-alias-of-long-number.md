# One YAML body blocks all tokens' queries on an api node

- **Case:** `stress-yaml-alias-blocks-status-queries`, found by the independent stress test, run by a model.
- **Symptom:** A body of 1.4 MB was still being decoded after 66 s of CPU time, and status queries got no answer.
- **Cause:** A number of a million digits was scanned once for each of 10,000 aliases. Queries waited for that slot without a timeout.
- **Fix:** A number or time has at most 100 characters, and a long text counts as several aliased values. The wait to encode a response ends with 429 after 8 s; that part has no test of its own.
- **Test:** `TestParseRefusesMalformedDocuments`.
- **Cost:** None.

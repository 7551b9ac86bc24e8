# One `reason` makes `rule export` fail, or is changed by it

- **Case:** `clients-reason-breaks-rule-export`, found by the independent test of the clients, run by a model.
- **Symptom:** U+FFFE ended the export, and U+0085 became a space.
- **Cause:** The export parses JSON as YAML, which refuses or folds characters that JSON leaves unescaped.
- **Fix:** They are escaped before the parse, and stay in double quotes. Topology exports share the code.
- **Test:** `TestExportKeepsEveryCharacterOfAReason`.
- **Cost:** None.

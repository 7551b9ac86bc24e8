# `rule apply` refuses an export that has a rule of a removed charger

- **Case:** `clients-export-with-removed-charger-refused`, found by the independent test of the clients, run by a model.
- **Symptom:** The file's safety rule could not be restored without editing the file.
- **Cause:** A rule outlives its target, but cannot be added without it.
- **Fix:** `--skip-ended` also skips new operator rules whose scope matches nothing, and names each.
- **Test:** `TestSkipEndedSkipsOnlyOperatorRulesWithoutATarget`.
- **Cost:** That flag reads the topology.

Safety and utility rules are still refused, because a skipped cap with a mistyped id would exit with 0. Leaving such rules out of the export would make `apply --prune` delete them.

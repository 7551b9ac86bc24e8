# The cap history read `enforced` for a change that its owner lacked

- **Case:** `history-cut-during-commit`. It is what [an earlier fix](history-trusts-report-before-commit.md) had left.
- **How it showed:** Each fsync took 0.4 s. One cap cut the chargers while a second was dated but not committed, and the history of the second read `enforced` for a time at which it was exceeded.
- **Cause:** Confirmations overtake entries that are dated but not applied, so an owner reported on a time for which it lacked a rule, a reading or a start.
- **Fix:** Each confirmation says how old the oldest such change is, and the report ends there (`1c20fe14`).
- **Tests:** That case, and `TestReportCoversNoTimeOfAChangeThatItsOwnerLacks`.

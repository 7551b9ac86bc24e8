# An unconfirmed restore stops more vehicles than a restored total needs (open)

- **Case:** `fixes23-restore-stops-more-than-total-needs`, found by the independent test of the fixes, run by a model. It is expected to fail.
- **Symptom:** A total of 40 A that was deleted after the backup returns over eight vehicles. When the six offline chargers answer one by one, four vehicles charge although six minimums fit.
- **Cause (inferred, not traced):** Each division stops vehicles by the budgets of its moment. The budgets rise afterwards, but no limit may rise before the confirmation.
- **Not tried:** To delay the stops until all chargers have answered would leave a safety total exceeded for that time.

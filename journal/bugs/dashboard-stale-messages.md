# The dashboard kept messages that no longer held

- **Case:** `dashboard-stale-messages`, found by the independent test of the dashboard in Chromium, run by a model.
- **Symptom:** A download's error stayed beside another rule's history, "No depot has this id" stood below a found charger, and an empty list of shortfalls named no night.
- **Cause:** Each part of a view was rendered without regard to the others.
- **Fix:** A change of the query clears the download's message, a found charger hides the text, and the empty list names its night.
- **Test:** `TestDashboardRemovesMessagesThatNoLongerHold`.
- **Cost:** Changing the query cancels a download in progress.

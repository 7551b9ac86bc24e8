# Editing a rule in the dashboard changed its reason

- **Case:** `dashboard-edit-changes-reason`, found by the independent test of the dashboard in Chromium, run by a model.
- **Symptom:** The lines of a reason were joined without a space.
- **Cause:** An `input` element drops line breaks, and the form saved its value.
- **Fix:** The field shows line breaks as spaces, and the saved text is kept unless the user edits it.
- **Test:** `TestDashboardKeepsAReasonThatWasNotEdited`.
- **Cost:** An edited reason has one line.

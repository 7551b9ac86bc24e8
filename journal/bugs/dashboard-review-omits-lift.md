# Without a preview, the dashboard did not say that an edit lifts a cap

- **Case:** `dashboard-review-omits-lift`, found by the independent test of the dashboard in Chromium, run by a model.
- **Symptom:** With both controllers frozen, moving an active cap's start to tomorrow only "may weaken a limit".
- **Cause:** The sentences on timing come with the dry run, which needs the controllers.
- **Fix:** Without a dry run the page compares the dates itself. It does not evaluate daily windows, and says "may" for them.
- **Test:** `TestDashboardSaysWithoutAPreviewThatALaterStartLiftsTheCap`.
- **Cost:** That sentence depends on the browser's clock.

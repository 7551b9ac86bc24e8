# The review of a later cap claimed its effect at that time

- **Case:** `dashboard-later-uses-present-rules`, found by the independent test of the dashboard in Chromium, run by a model.
- **Symptom:** Under an active weekday cap, a cap for Saturday read "No vehicle would be paused", as if that were so on Saturday.
- **Cause:** A dry run is documented as the effect beside the rules that are active now. The page presented it as the effect at the start.
- **Fix:** The page says that the effect then is not known, and that the figures are those of a rule that is active now.
- **Test:** `TestDashboardSaysWhatSavingDoesNowAndLater`.
- **Not built:** A third effect in the API, at each depot's start. It would be a new feature, and the vehicles of that day are unknown anyway.
- **Cost:** None.

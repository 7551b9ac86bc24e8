# The dashboard said that a refused Stop may still take effect

- **Case:** `dashboard-refused-retry-drops-stop`, found by the independent test of the dashboard in Chromium, run by a model.
- **Symptom:** A safety Stop's first attempt got no answer and its repeat got 403 or 412, because an operator had taken the id. The page kept saying that it may still take effect.
- **Cause:** The page sent no `Ampgrant-Call-Time`, so a delayed first attempt really could apply after a refused repeat.
- **Fix:** Each submission has a call time. After 403, 404 or 412 the store refuses every copy, and the notice says that the rule was not saved, and why.
- **Test:** `TestDashboardSaysThatARepeatedStopWasRefused`.
- **Cost:** None. The page does not choose another id by itself minutes after the review, so the user saves the Stop again.

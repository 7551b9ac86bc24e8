# Controllers read "running" while all stores were down

- **Case:** `dashboard-controllers-green-without-store`, found by the independent test of the dashboard in Chromium, run by a model.
- **Symptom:** When the last store stopped, the controllers turned from "not ready" to green, and no store was listed. `cluster status` did the same.
- **Cause:** Controllers report their readiness through the stores, and the api took no report for a good one.
- **Fix:** While no store answers, the api lists the controllers as not ready, and the members that it last listed as unreachable.
- **Test:** `TestDashboardShowsNoNodeAsRunningWithoutAStore`.
- **Cost:** An api node that has never listed the members knows no names, and says only that no store answers.

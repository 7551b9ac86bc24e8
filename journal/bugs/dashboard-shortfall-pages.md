# Pages of shortfalls skipped rows, and ended silently

- **Case:** `dashboard-shortfall-pages-skip-rows` and `dashboard-shortfalls-cut-silently`, found by the independent test of the dashboard in Chromium, run by a model.
- **Symptom:** During a night, three vehicles appeared twice and three never. Of 1,100 vehicles, the page counted 1,000.
- **Cause:** Each page was a new request with an offset into a changing ranking. A depot keeps 1,000 vehicles, and no response said when it had dropped some.
- **Fix:** The page requests up to 10,000 rows once, and says if there are more. A full night has `is_truncated`, which the page and the CLI show.
- **Test:** `TestDashboardPagesOneListOfShortfallsAndNamesItsLimits` and `TestNightSaysThatItsRecordIsTruncated`.
- **Cost:** The first page loads all rows. A night with exactly 1,000 vehicles counts as truncated.

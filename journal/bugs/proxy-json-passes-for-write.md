# A proxy's JSON passed for a saved write

- **Case:** Found by the independent test of the fixes to the Go client, run by a model. It had no script.
- **Symptom:** After a maintenance page with status 200 and a JSON body, the Go client, the CLI and the dashboard reported a saved write with version 0.
- **Cause:** JSON with only unknown fields decodes without an error.
- **Fix:** Unless it has `Ampgrant-Origin`, the response to a write must have a version, a token or `dry_run`. Otherwise the outcome is unknown.
- **Rejected:** Requiring that header of every success. A proxy that drops it would then make all writes fail.
- **Tests:** `TestJSONOfAProxyIsNoSavedWrite`, `TestDashboardTakesAProxysJSONForNoSavedRule`.
- **Cost:** None.

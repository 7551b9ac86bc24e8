# A reconnect delayed a failed sample by 15 minutes

- **Found by** the independent test of recorded requests, run by a model. Case: `record5-reconnect-delays-failed-sample`.
- **How it showed:** After one `InternalError` and a reconnect, a triggered sample had not arrived 90 s later.
- **Cause:** The handover does not say that a deferred sample was triggered, so it passed for a rejected one.
- **Fix:** A sample that is deferred within 15 minutes of its first error keeps the short backoff. Later messages still overtake it.
- **Test:** `TestTriggeredSampleIsRepeatedSoonAfterAReconnect`.
- **Cost:** None.

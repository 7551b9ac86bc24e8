# A shorter `min_pause_seconds` did not release a paused vehicle

- **Case:** A lead of the independent test of the controller, run by a model. It had no script.
- **Symptom:** After an edit from 600 s to 0 s, `explain` still showed 592 s. The increase interval did the same.
- **Cause:** A timer stores its end, and only a takeover compared that with the settings.
- **Fix:** After an edit, no timer lasts longer than a new one would.
- **Test:** `TestEditShortensARunningTimer`.
- **Cost:** None.

# A queued remote start reaches the next vehicle

- **Found by** the independent test of the fixes, run by a model. Case: `fixes12-queued-resume-outlasts-vehicle`.
- **How it showed:** A station with two vehicles answered `ClearCache` slowly, just before their resume. One vehicle was replaced within 3.5 s. The gateway got `Available` and `Preparing`, and then sent the remote start. The next vehicle drew 16 A under the previous driver's id tag. With a prompt answer, the case passes. The parent of be465d4 fails too.
- **Cause:** `resumeTransaction` queues a background call, which waits for `routineCallDelay` behind an unanswered call. It has no `prepare`, so nothing checks the outlet again.
- **Fix:** Each `Step` decides again, with [the status barrier](ocpp-resume-between-fast-replies.md), and `prepare` takes that decision and the id token. A refusal or a pause therefore also cancels a queued start.
- **Tests:** `TestQueuedRemoteStartIsCheckedWhenItIsSent`, and the case in `TestFixedBugs`.

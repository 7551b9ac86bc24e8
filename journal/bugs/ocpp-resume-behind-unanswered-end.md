# A slow reply hides a change of vehicles, and the previous driver is billed

- **Found by** the independent test of the fixes, run by a model. Case: `fixes11-slow-reply-hides-vehicle-change`.
- **How it showed:** After an earlier outage on the same connection, the CSMS took 12 s to answer an end at 0 A. The vehicle changed meanwhile, and the next one drew 32 A under the previous driver's id tag, on 1.6 and 2.0.1. Without the earlier outage, the case passes. cd1c64c fails too.
- **Cause:** The outage sets `hasSeparateQueue`, so `stepTransactions` resumes despite a backlog. That flag shows only that statuses pass a message which has had an error. No call passes one that is still unanswered.
- **Fix:** A resume waits while a call of the charger is unanswered, and for 2 s after a reply that took 0.5 s or more.
- **Failed attempts:** The first excluded the failed message, but a message counts as failed before it gets its error. The second added the 2 s to the usual delay of a resume, which two tests noticed.
- **Tests:** `TestResumeWaitsForTheStatusesBehindASlowReply`, and the case in `TestFixedBugs`. No independent test has tried this fix.
- **Cost:** A vehicle is not resumed for as long as its station keeps a slow CSMS busy without a pause of 2 s.
- **Replaced** by [the status barrier](ocpp-resume-between-fast-replies.md), after an independent test had broken this wait.

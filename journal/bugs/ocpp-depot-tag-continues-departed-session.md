# An offline start with the depot's tag joined the previous driver's session

Case: `ocpp-depot-tag-continues-departed-session`. Found by the independent test of the fixes, run by a model. It was a regression of [the fix of queued resumes](departure-just-after-resume-splits-session.md#a-resume-in-the-chargers-queue).

**How it showed.** While a charger was offline, a driver ended a transaction and left, and another vehicle started with a pool card that was also the `resume_id_tag`. Both stays were one session of the first vehicle.

**Cause.** Any start with that tag passed for a resume by the gateway.

**Fix.** A remote start needs a connection, so only a start from within the present one passes for a resume.

**Not taken.** Going by the reason of the end. Some models end a transaction at 0 A with `Local`, and a vehicle that leaves may end it with `StoppedByEV`.

**Test.** `TestOfflineStartWithTheResumeTagBeginsAnotherSession`.

**Cost.** A resume whose start is still queued at a reconnect again splits its stay into two sessions, with the right sum (`TestKnownFaultOfAQueuedResumeFromAnEarlierConnection`).

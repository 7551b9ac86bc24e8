# A queued status counts as current, and the previous driver gets a transaction

- **Found by** the independent test of the fixes, run by a model. Case: `fixes11-queued-status-without-timestamp`.
- **How it showed:** A 1.6 model queued its statuses with its billing messages, and left out their optional timestamps. The vehicle changed in an outage, and the CSMS returned with replies of 2.5 s. It got a `StartTransaction` for the driver who had left. With timestamps, the case passes. cd1c64c fails too.
  With timestamps, replies of 4.5 s and a `Heartbeat` after each `Finishing`, the CSMS also got such a start. No script covers that.
- **Cause:** `dateReport` takes a status without a timestamp as current, so it does not set `queuedStatusesEndAt`, and `Finishing` allows a resume while `Available` waits behind it. Other slow calls can also outlast that deadline.
- **Fix and cost:** A resume [waits after each slow reply](ocpp-resume-behind-unanswered-end.md), whatever the call and its timestamp.
- **Tests:** `TestResumeWaitsForTheStatusesBehindASlowReply`, and the case in `TestFixedBugs`.

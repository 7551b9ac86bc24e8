# Slow replies to another connector's samples prevent the resume

- **Found by** the independent test of the fixes, run by a model. Case: `fixes12-slow-samples-prevent-resume`.
- **How it showed:** A station ended one of two transactions for lack of current. The other sent samples every 5 s, and the CSMS took 3.3 s for each reply. After the cap was raised, the vehicle drew 0 A for the 60 s of the test, and status did not say why. With prompt replies, the case passes. Before be465d4, it resumed after 4 s.
- **Cause:** This is [the cost of waiting after a slow reply](ocpp-resume-behind-unanswered-end.md): the station's calls never pause for 2 s.
- **A second cause:** After 3 s without a reply, `recordFailure` triggers all statuses, and each of those waited for the CSMS too. A sample then took 10 s instead of 3.3 s, so the queue grew without bound and its samples became unusable.
- **Fix:** [The status barrier](ocpp-resume-between-fast-replies.md) needs a pause of 0.5 s. The gateway also answers an unchanged status itself if only it has asked for that.
- **Failed attempt:** The barrier alone, because of the second cause.
- **Tests:** `TestStationThatIsNeverSilentFor2SecondsIsResumed`, `TestCSMSGetsARepeatedStatusUnlessOnlyTheGatewayHasAskedForIt`, and the case in `TestFixedBugs`.
- **What remains:** Such a station still waits if it rejects triggers, omits timestamps, has a clock over 3 s behind, or has sent no billing message without a pause on that connection. Status says so; see `TestBusyStationIsResumedWithoutAnEarlierBurstOrWithAClockThatIsBehind`.

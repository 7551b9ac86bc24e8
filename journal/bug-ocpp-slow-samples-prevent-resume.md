# Open: slow replies to another connector's samples prevent the resume

- **Found by** the independent test of the fixes, run by a model. Case: `fixes12-slow-samples-prevent-resume`.
- **How it showed:** A station ended one of two transactions for lack of current. The other sent samples every 5 s, and the CSMS took 3.3 s for each reply. After the cap was raised, the vehicle drew 0 A for the 60 s of the test, and status did not say why. With prompt replies, the case passes. Before be465d4, it resumed after 4 s.
- **Cause:** This is [the cost of waiting after a slow reply](bug-ocpp-resume-behind-unanswered-end.md): the station's calls never pause for 2 s.
- **Fix:** None was attempted, for lack of time. A recent status of the connector could replace the wait.
- **Test:** The case is an expected failure in the extended suite of `TestOpenBugs`.

# Open: many fast replies hide a change of vehicles

- **Found by** the independent test of the fixes, run by a model. Case: `fixes12-resume-between-fast-replies`.
- **How it showed:** A 1.6 station with six vehicles and one queue for all messages ended its transactions at 0 A. The CSMS took 0.4 s for each of the 18 reports. A vehicle was replaced within 4 s of the cut, and the cap was raised. The next vehicle drew 21 A under the previous driver's id tag. With prompt replies, the case passes. It also passed with four vehicles and one slow reply.
- **Cause:** A reply below `slowReplyDelay` starts no wait. Directly after it no call is unanswered, so `stepTransactions` resumes while `Available` is still in the station's queue.
- **Fix:** None was attempted, for lack of time. A resume could wait for a status of its connector that is newer than the return of the current.
- **Test:** The case is an expected failure in the extended suite of `TestOpenBugs`.

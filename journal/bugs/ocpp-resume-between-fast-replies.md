# Many fast replies hide a change of vehicles

- **Found by** the independent test of the fixes, run by a model. Case: `fixes12-resume-between-fast-replies`.
- **How it showed:** A 1.6 station with six vehicles and one queue for all messages ended its transactions at 0 A. The CSMS took 0.4 s for each of the 18 reports. A vehicle was replaced within 4 s of the cut, and the cap was raised. The next vehicle drew 21 A under the previous driver's id tag. With prompt replies, the case passes. It also passed with four vehicles and one slow reply.
- **Cause:** A reply below `slowReplyDelay` starts no wait. Directly after it no call is unanswered, so `stepTransactions` resumes while `Available` is still in the station's queue.
- **Fix:** Three earlier fixes guessed from the timing of replies when a queue could exist. `status_barrier.go` instead needs evidence that none does: a triggered status that is the charger's next call, or a silence after a round trip.
- **Failed attempts,** found with random models of a charger's queue: A status for an earlier trigger passed for the barrier's, so triggers are now counted. A 2.0.1 model that pauses between calls and sends triggered statuses first passed in 19 of 15,000 runs,
  so the trigger waits for 2 s of silence unless the charger has been seen to send without a pause. Timestamps alone cannot decide: they are optional in 1.6, and clocks differ.
- **Tests:** `TestResumeNeverFollowsAQueuedChangeOfVehicles`, `TestResumeFollowsTheEndOfEveryQueue`, `TestStalledLinkDoesNotShowAnEmptyQueue`, and the case in `TestFixedBugs`.
- **Cost:** One more round trip for each resume with a CSMS, or 2 to 8 s at a model without triggers or timestamps. A station whose queue never empties is not resumed; status says so, and `shortfalls` counts it.
- **What remains:** OCPP has no conditional start, so a link or charger that delays the call itself for a whole change of vehicles still starts the next one. The gateway [now stops it](ocpp-delayed-remote-start.md).

# A stalled owner and a step back of the store's clock prolonged a reading

- **Found by:** two new sequences of the deterministic simulation, run by a model. Random schedules had excluded this combination. It was not run on real processes, which would need a clock that can be stepped.
- **How it showed:** 27 A beside a worst-case base load of 13 A on a rating of 34 A, 10 s after a meter had stopped. It failed 5 of 3,000 schedules with a paused or suspended controller, and 31 of 3,000 with one that runs on a frozen clock.
- **Cause:** A reading ends by the owner's clock or by the store's, and both were short. After a suspend, the controller also dated inherited readings by its samples from before it, and dropped the leader's ages as older.
- **Fix:** An entry that is over 1 s behind the state's clock marks all readings as stale, and sends them to their owners under new revisions. A new stream replaces the controller's samples with the leader's ages, unless that leader is new.
- **Tests:** The sequences "clock step beside a paused owner" and "clock step beside a frozen clock", `TestStepBackOfTheClockEndsAllReadings` and `TestLeadersAgesReplaceSamplesFromBeforeASuspend`.
- **Cost:** After a step back of over a minute, chargers have only their worst-case shares until the next reading. While the clock stands still, each entry visits every depot's readings.
- **Still open:** The store's part alone left 12 of 20,000 schedules with steps from 0.5 s, and the controller's part fixed one of the two with a suspend. The state machine sees only the part of a step that precedes its latest entry, and tolerates 1 s for a new leader's clock. So a reading can last that 1 s and the 2 s between heartbeats longer.
  Ending all readings at each new `clock_id` would close that, but would stop metered vehicles at every election. The two sequences therefore use steps from 15 s, and `TestKnownFaults` has the short one.

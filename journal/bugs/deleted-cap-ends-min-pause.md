# Deleting a cap just before its start ended the minimum pause

- **Found by:** the third independent test of the fixes, run by a model, as a lead.
- **How it showed:** A cap of 0 A was deleted 0.1 s before its start. Two native chargers had stepped to 0 A, and resumed after 0.1 s despite `min_pause_seconds: 10`. In the unit test, every deletion from 80 to 250 ms before the start did so.
- **Cause:** A charger steps early by its margin for drift, and sends no `Status` for that. [The timers followed early steps](early-step-ignores-timers.md) only with a settle time or on OCPP. They also missed a step that the charger took while the next grant was on its way.
- **Fix:** The timers follow the scheduled steps of every native charger that has them. A step counts as taken 150 ms and one answer time, of at most 0.5 s, before it is due.
- **Test:** `TestDeletionJustBeforeAStartEndsNoMinimumPause` deletes the cap at each 10 ms of the last second, on two links.
- **Later:** On a metered circuit with a round trip of 0.8 s, 4 to 7 of 80 vehicles still restarted (`core3-metered-deletion-ends-min-pause`, found by the third independent test of the core). No step counted while a renewal was unanswered. A step that an answered grant also had now does. That left 1 to 3 of 80, because of the bound of 0.5 s. The whole answer time now counts, or up to 1 s of one that was measured across a resend. None of 320 then restarted (`TestDeletionDuringAMeteredRenewalEndsNoMinimumPause`).
- **Cost:** Such a charger may be stopped up to 150 ms and its answer time earlier, and so also pauses for a cap that is deleted in that time.

# A slow charger restarts within its minimum pause

- **Cases:** `fixes7-slow-charger-restarts-within-min-pause`
- **Found by:** the seventh independent test of the fixes, run by a model.
- **How it showed:** Native chargers took 2.5 s to apply a grant, and their caps of 0 A were deleted 1 to 4 s before the start. Of 13 vehicles, 11 stopped and restarted within `min_pause_seconds` (B17), as on cd1c64c. In a similar run, most then stopped again for the whole pause. With 0.4 s, none restarted.
- **Cause:** From reading the code, the owner counts the step as taken too late. `recordTimedSteps` bounds an answer time that spans a resend by `AcknowledgementTimeout`, and `TakeEarlySteps` passes no step while an answer is late.
- **Fix:** None. The bug is open, and no fix has been tried.
- **Test:** That case, as an expected failure in `TestOpenBugs`.

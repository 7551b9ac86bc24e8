# A slow charger restarted within its minimum pause

- **Cases:** `fixes7-slow-charger-restarts-within-min-pause`
- **Found by:** the seventh independent test of the fixes, run by a model.
- **How it showed:** Native chargers took 2.5 s to apply a grant, and their caps of 0 A were deleted 1 to 4 s before the start. Of 13 vehicles, 11 stopped and restarted within `min_pause_seconds` (B17), as on cd1c64c. In a similar run, most then stopped again for the whole pause. With 0.4 s, none restarted.
- **Cause:** The owner counted the step as taken too late. It bounded an answer time that spans a resend by 1 s, although every answer of a slow charger does. It also passed no step while an answer was late, or unless all grants had once been answered together.
- **Fix:** The shorter of the last two answer times counts whole. A step counts once any grant with it is acknowledged, also while a slow charger is late.
- **Tests:** `TestDeletionJustBeforeAStartEndsNoMinimumPauseOfASlowCharger`, with slow links and slow firmware, and that case in `TestFixedBugs`.
- **Regression:** One outage could lengthen both answer times, which stopped a vehicle 14 s early (seed 34000208409, found by the deterministic simulation). An answer that spans a silence counts for at most 1 s.
- **Cost:** After two shorter losses in a row, a vehicle with timers can be stopped earlier by the shorter one.

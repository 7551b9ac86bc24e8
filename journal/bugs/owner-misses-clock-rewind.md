# An owner missed a step back of just over a minute

- **Found by:** the deterministic simulation, run by a model (seed 34000280924 of `TestMeterSchedules`). It was not run on real processes.
- **How it showed:** 55 A under a daily cap of 40 A that had read `secured`.
- **Cause:** The store follows a step back of over 60 s from its latest entry. The owner measured the same step between two confirmations, found less than 60 s, and kept its later time. So it secured tomorrow's start, while the store started the cap today.
- **Fix:** An owner follows a confirmation that is over 4 s behind the one before.
- **Tests:** The seed, and `TestPassedTimeFollowsAStepBackOfJustOverAMinute`.
- **Cost:** None is known.

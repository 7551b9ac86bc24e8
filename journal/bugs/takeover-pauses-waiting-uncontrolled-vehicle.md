# Each takeover started a new minimum pause at `uncontrolled` chargers

- **Case:** `takeover-pauses-waiting-uncontrolled-vehicle`
- **Found by:** the independent test of caps and takeovers, run by a model.
- **How it showed:** A cap of 0 A was deleted just after a takeover. Vehicles that had been at 0 A for longer than their `min_pause_seconds` waited for that time again.
- **Cause:** A new owner took a suspended vehicle for one that had just stopped if its stored ceiling was above 0 A. That of an `uncontrolled` charger always is, and another's can be by its slack.
- **Fix:** With an increase interval, no vehicle starts before its record has `PendingIncrease`. The record now also has that while a vehicle may still run above a target of 0 A.
  A target of 0 A without it thus proves that any pause is stored. A record from a backup or a closed site proves nothing.
- **First attempt:** Going by the stored target alone lost the pause of a stop that was granted after that target was stored.
- **Tests:** That case, `TestTakeoverRepeatsNoMinimumPauseAtAnUncontrolledCharger` and `TestTakeoverKeepsAMinimumPauseThatWasNotStoredWithItsTarget`.
- **Cost:** One more urgent write for such a stop. An owner of v0.5.0 does not store the mark, so a takeover from it between a target of 0 A and its grant can omit that pause.

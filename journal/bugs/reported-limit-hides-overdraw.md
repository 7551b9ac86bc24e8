# A charger's own claim excused its overdraw

- **Cases:** `grants-reported-limit-hides-overdraw`, `stress-reported-limit-hides-overdraw`
- **Found by:** the independent tests of the controller and of stress, run by a model.
- **How it showed:** A charger that was stuck at 32 A and said so was never flagged: 64 A on a rating of 40 A.
- **Cause:** The reported limit raised the threshold of the overdraw check, so that a delayed Status would cause no false alarm. Nothing checked that limit.
- **Fix:** A native charger counts as overdrawing if it names the latest grant with a higher limit, or keeps one grant's limit above its fallback for over 30 s of its own clock. That needs no meter.
- **Tests:** `TestStuckChargerThatReportsItsLimitCountsAsOverdrawing`
- **Rejected or failed:** Ignoring the reported limit would flag a conforming charger whose uplink is long delayed, and only an admin can undo that.
- **Cost and remainder:** A charger that misses the end of its lease is noticed only at a later Status, so its current can be with a neighbour for some seconds.

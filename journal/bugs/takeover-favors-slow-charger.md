# A takeover gave a meter's free current to a slow charger

- **Cases:** `record-takeover-gives-metered-current-to-slow-charger`
- **Found by:** the independent test of recorded load, run by a model.
- **How it showed:** A running vehicle stopped for 46 s in favor of one that could not follow the short grants.
- **Cause:** A charger counted as fast until it was measured, and the store keeps no answer times.
- **Fix:** A vehicle that the predecessor had paused counts as slow until its charger has applied a grant promptly.
- **Tests:** `TestTakeoverGivesNoMeteredCurrentToAPausedSlowCharger`
- **Cost and remainder:** Such a vehicle gets metered current only after its first grant. A slow charger that runs on its worst-case share still counts as fast at first.

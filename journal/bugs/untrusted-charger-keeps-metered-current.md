# An OCPP charger without trust kept current that a meter had freed

- **Cases:** `record2-untrusted-ocpp-keeps-metered-current`
- **Found by:** the second independent test with a recorded load, run by a model.
- **How it showed:** 82 A on a rating of 70 A, until the charger's lease ended. It had got 20 A beside an offline neighbour, was cut off, and the base load then rose to its maximum.
- **Cause:** [An earlier fix](uncontrolled-chargers-get-nothing.md) let all chargers without trust share current through admission control, which knew only the caps beside the readings. The release cd1c64c did not have this case, but admitted a transaction that follows no limit in the same way.
- **Fix:** `computeHeadroom` returns the lower of the headroom beside the readings and after them, for all four of its users.
- **Tests:** `TestChargerWithoutTrustGetsNoCurrentThatAReadingFrees`
- **Cost:** A charger that follows no limit charges only if its hardware maximum fits beside the maximum base load.

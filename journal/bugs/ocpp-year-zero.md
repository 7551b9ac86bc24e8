# A clock in the year 1 got a profile from the year 0

- **Found by** the independent test of OCPP, run by a model, as a lead. It was reproduced only in a unit test.
- **Cause:** A profile starts before its anchor, and some parsers reject the year 0.
- **Fix:** No anchor precedes 1970.
- **Test:** `TestClockInTheYearOneGetsNoProfileFromTheYearZero`.
- **Cost:** None.

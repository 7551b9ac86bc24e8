# One paused uncontrolled charger stopped its uncontrolled neighbours

- **Case:** `fixes24-paused-uncontrolled-charger-stops-neighbours`
- **Found by:** the independent test of the fixes, run by a model.
- **How it showed:** Three OCPP chargers had the default trust and timers. A cap of 14 A had room for two, but all three stopped for 60 s. cd1c64c does the same.
- **Cause:** A minimum pause makes a demand's minimum unlimited. `allocateBesideSilent` then took the paused charger for a silent one that holds less than its minimum, and fixed it at its hardware maximum, which left the others nothing.
- **Fix:** An uncontrolled charger that answers, and has neither refused nor exceeded a limit, is not fixed in that first allocation, just as without those timers. The ledger still counts its hardware maximum.
- **Test:** `TestPausedUncontrolledChargerStopsNoUncontrolledNeighbour`
- **Cost:** None measured.

# A step that a clock jump had made late stopped a vehicle

- **Found by:** a sweep of the simulation, run by a model (`960008022@TestOCPPSchedules`).
- **How it showed:** The store's clock was corrected forward, past the start of a cap. An OCPP charger was later sent 0 A for its increase interval, although there was room.
- **Cause:** The step to 0 A had passed by the store's clock, so the interval held the charger there. By its own clock, it had not taken that step.
- **Fix:** While a jump has made steps late, only the steps that the charger has taken lower the limit that its interval holds.
- **Still open:** A native charger is served at once after the jump, when its stored ceiling has fallen to that step too. It is sent that step for a round trip (`TestJumpPastAWholeScheduledCapStopsNoVehicle`).
  Counting the late step as not taken in all of the reconciler did not change that, since the ceiling bounds each grant (S7). Holding the grant back until a higher ceiling is stored was not tried.
- **Test:** `TestIncreaseIntervalHoldsNoStationAtAStepThatAJumpHasMadeLate`. It was not run on real processes.

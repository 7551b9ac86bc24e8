# Connectors with rotated phases passed for an overdraw

- **Found by** a review of the metering, by a model, which left a test that was expected to fail. Case: `ocpp-rotated-phases-pass-for-overdraw`.
- **How it showed:** Two single-phase vehicles drew 16 A each from different phases under a limit of 16 A. The station lost its trust.
- **Cause:** Each connector's meter calls its own first phase L1, and the gateway added the currents by that name.
- **Fix:** At a three-phase station with several connectors, the gateway reads `ConnectorPhaseRotation`, or `PhaseRotation` of each EVSE, and adds by the supply's phases. It rotates nothing unless all connectors have a known rotation.
  Some models already name the supply's phases. A vehicle always loads its own L1, so a sample without current there is left as it is.
- **First version:** It added the samples that arrived before the answer, as after each reconnect. The sum now waits up to 6 s for the answer, which is requested first and applies to those samples too (`TestSamplesThatPrecedeTheRotationsShowNoOverdraw`).
- **Found by the independent test of the fix,** run by a model, from the code: the highest phase now understates how much of its limit a station uses that divides it whatever the phases. Its script showed no fault, because vehicles that draw equal parts already make a lower bound. Two that draw 8 A each under 32 A did not.
  A draw on different phases now counts as a lower bound, so no current is taken from such a station as unused. See `TestDrawOnDifferentPhasesIsALowerBoundOfTheUsedLimit`.
- **Test:** `TestCurrentsOfConnectorsAreAddedByThePhasesOfTheSupply`, and the case with `--overdraw`, in which equal rotations still cost the trust.
- **Cost:** One more call on each connection of such a station, and one for each EVSE in 2.0.1. A wrong setting can hide the overdraw of single-phase vehicles. No physical station was tested.

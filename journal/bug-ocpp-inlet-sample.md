# A sample of the inlet passed for an overdraw

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-inlet-sample-false-overdraw`.
- **How it showed:** A DC charger at 86 A under 100 A was stopped.
- **Cause:** The highest sample of any location counted as output power, so its losses counted twice.
- **Fix:** Other locations take precedence. The inlet alone is converted without the efficiency, and is ignored at a vacant station, where it can only be the building's load.
- **Tests:** `TestInletSampleIsNotTakenForTheOutput`, `TestLoadOfTheBuildingIsNotThatOfAVacantCharger`.
- **Cost:** None.

# A sample of the inlet passed for an overdraw

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-inlet-sample-false-overdraw`.
- **How it showed:** A DC charger at 86 A under 100 A was stopped.
- **Cause:** The highest sample of any location counted as output power, so its losses counted twice.
- **Fix:** Other locations take precedence. The inlet alone is converted without the efficiency, and is ignored at a vacant station, where it can only be the building's load.
- **Tests:** `TestInletSampleIsNotTakenForTheOutput`, `TestLoadOfTheBuildingIsNotThatOfAVacantCharger`.
- **Cost:** None.
- **Found by the independent test of the fix,** run by a model: a total power hid the inlet's phase currents (`fixes-inlet-current-hides-overdraw`), which now count if that power explains them. The building's load still counted before the outlet's first sample (`fixes-site-inlet-false-overdraw`). The station's inlet now counts only after 70 s of a transaction without one, which delays the detection of an overdraw at such a model. See `TestPhaseCurrentAtTheInletCountsIfThePowerExplainsIt` and `TestInletOfTheStationCountsOnlyIfNoOutletIsSampled`.

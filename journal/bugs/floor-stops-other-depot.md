# One depot's floors stopped vehicles in another

- **Cases:** `grants-floor-stops-vehicles-in-other-depot`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** Two of five vehicles stopped although all minimums fitted the total.
- **Cause:** Floors were reported as minimums, which are divided in proportion.
- **Fix:** A demand names the part that floors cause, and the division serves it after all other present minimums.
- **Tests:** `TestFloorsComeAfterTheMinimumsOfOtherClaims`
- **Cost and remainder:** A new field, which older entries lack. Floors still precede other depots' demand above their present minimums, and can pause vehicles in their own depot.

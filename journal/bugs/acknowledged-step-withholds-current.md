# The step of an `acknowledged` charger withheld its current

- **Cases:** `grants-acknowledged-step-withholds-current`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** A neighbour rose 70 s after the start of a cap, instead of 1 s.
- **Cause:** Only an accepted grant frees such a charger's current, and none was due, because the charger takes the step by itself.
- **Fix:** Its step makes a grant with the lower limit due.
- **Tests:** `TestStepOfAnAcknowledgedChargerFreesItsCurrentAtTheStart`. Its first versions passed without the fix: a renewal that corrects the step's drift follows after about 66 s, and hides the bug with longer leads.
- **Cost:** One more profile write for each step.

# A long settle time dropped a charger to its fallback before each scheduled cap

- **Cases:** `grants-long-settle-stops-before-mild-cap`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** With `settle_seconds: 60`, two vehicles had 0 A for 16 s before a cap that left each 30 A.
- **Cause:** The step came 60 s before the start, but targets followed demand only from 45 s before.
- **Fix:** `GetLongestStepLead` includes the settle time of native chargers, so that every user of the lead has it.
- **Tests:** `TestLongSettleTimeStepsToTheTargetAndNotTheFallback`
- **Cost:** With a settle time above 15 s, firmware without steps in the same depot gets its lower fallback that much earlier.

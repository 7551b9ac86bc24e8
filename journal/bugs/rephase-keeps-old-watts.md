# An OCPP limit in watts kept a former phase count

- **Cases:** `grants-rephase-keeps-watts-of-old-phase-count`, `grants-takeover-during-rephase-triples-watts`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** After a change to one phase, 32 A were sent as 17,884 W, which is 96 A.
- **Cause:** The encoding is computed once for each delivery machine, which outlasted the drain. A new owner also took a draining charger's widened phases for its own.
- **Fix:** An OCPP charger gets a new machine when its drain ends or its phases change. Until then it is granted only 0 A.
- **Tests:** `TestLimitInWattsFollowsAChangeOfPhases`
- **Cost and remainder:** One more attachment after each drain.

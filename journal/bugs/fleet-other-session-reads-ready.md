# A van that was never plugged in read `ready`

**Case.** `fleet-other-session-reads-ready`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** It was credited with the 40 kWh that another van had taken at its charger.

**Cause and fix.** Any ended session of the named charger counted. Ended sessions are now matched like plugged ones, each to one departure.

**Test.** `TestEndedSessionCountsOnlyForItsOwnDeparture`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

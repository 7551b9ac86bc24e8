# The history understated a charger that an edit had put under a rule

- **Cases:** seed 14100070516 of the simulation
- **Found by:** 170,000 new schedules of the deterministic simulation, run by a model.
- **How it showed:** An excess of 4 A for 1.1 s was recorded as 2 A. An edit had given a rule's circuit id to the circuit of a charger, and the owner cut that charger before the edit reached it.
- **Cause:** After an edit, a circuit kept the recent peaks of the circuit with its id, which lacked that charger.
- **Fix:** If a charger joins a circuit and was cut since the latest confirmation, the circuit also gets the sum of its chargers' own peaks.
- **Tests:** `TestHistoryUnderstatesNoChargerThatALateEditHadPutUnderARule`
- **Cost:** Those peaks need not have coincided, so that time is a gap and not an excess.

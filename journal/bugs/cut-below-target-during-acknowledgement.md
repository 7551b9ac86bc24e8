# A cap cut a charger below its target while its acknowledgement of an increase was in transit

- **Found by** an independent test, run by a model, and listed as a known fault.
- **How it showed:** A charger had just risen from 7 to 32 A. A cap gave it a target of 10 A, and it went to 7 A first. With an increase interval it stayed there for that long.
- **Cause:** Under a pending cap the owner counted an unanswered increase as lost, so that no firmware would rise. That dates from before firmware declared its capabilities.
- **Fix:** Firmware that declares `forbids_increase` gets its whole target with that field. If the increase was lost, the charger keeps its lower limit by itself. Other firmware gets its proven limit, as before.
- **Tests:** `TestCapCutsNoChargerBelowItsTargetDuringAnAcknowledgement`. `TestNoLimitRisesUnderAPendingCapAfterALostIncrease` has the lost increase. It was not run on real processes.
- **Cost:** None.

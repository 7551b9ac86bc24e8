# A cap on another charger raised a shortfall, and a second shift was missing

**Found by** the independent test of a fleet's use, run by a model. These had no scripts.

**Symptom.** A cap on an occupied charger raised the shortfall of a van without a charger from 27 to 39 kWh. A second shift without `arrival` was not listed until the first had passed.

**Cause and fix.** The van was guessed onto the occupied charger, and now gets [a free connector](../readiness-promises.md). The shift is now listed as `unknown`, from 24 hours before its time.
A longer horizon would fill the list with every van's next day.

**Tests.** `TestCapOnAnOccupiedChargerLeavesAVehicleWithoutOneAlone` and `TestLaterShiftWithoutAnArrivalIsListedAsUnknownAndFirst`.

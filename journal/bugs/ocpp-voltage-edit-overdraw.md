# A lower voltage made a settling DC charger pass for overdrawing

- **Found by** the independent test of connectors, run by a model. Case: `connect5-voltage-edit-passes-for-overdraw`.
- **How it showed:** After `voltage` was corrected from 400 to 230, the charger lost its trust, and a later cap stopped it.
- **Cause:** Its watts were converted by the new voltage at once. The limit in amperes had not fallen, so no settle time applied.
- **Fix:** Samples keep the previous conversion for the longest settle time, unless the charger reconnects.
- **Test:** `TestWattsAreConvertedByThePreviousVoltageWhileAVehicleMaySettle`.
- **Cost:** A charger that ignores that cut is noticed up to 2 minutes later.

# A total recorded a false excess when one of two meters stopped

- **Cases:** `grants-stopped-meter-records-false-total-excess`
- **Found by:** the independent test of the controller, run by a model.
- **How it showed:** A total of 150 A read `blocked` for 0.15 s and kept an interval of "up to 200 A", although the chargers were cut 2.5 s before the reading ended.
- **Cause:** The budget report added all of the chargers' present current to the maximum base load, as if every grant ran past the stale reading. None does before the sum fits the caps.
- **Fix:** The report goes by `outlastingLoads`, as a cap's status does. It keeps the higher figure only for the first 10 s of an epoch, while a predecessor's grants may run past that reading.
- **Tests:** `TestTotalHasNoExcessWhenOneOfTwoMetersStops`
- **Later:** The higher figure also ends once every charger has acknowledged a grant of this owner (`TestTotalHasNoExcessWhenAMeterStopsInATakeover`).
- **Still open:** A charger that is cut off in those 10 s may have such a grant, and looks the same without one (`TestTotalHasNoExcessWhenAMeterStopsInATakeoverBesideACutOffCharger`).

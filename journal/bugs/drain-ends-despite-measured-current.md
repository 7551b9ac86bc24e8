# A drain ended although the charger measured current

**Found by** the edit schedules of the deterministic simulation (`TestEditSchedules`, seed 5787), written and run by a model. No script on real processes exists.

**How it showed.** A charger whose contactor had stuck was moved or removed. It acknowledged 0 A in a `Status` that also measured 16 A, and the drain ended.
A removed one never counted again, and a moved one only on its new circuit: 47 A on a rating of 34 A that read as held.

**Cause.** An overdraw needs a second measurement, because a meter lags behind a cut. The ceilings reached 0 A with the first.

**Fix.** While the latest measurement of a responsive, draining, native charger is above 1 A, its limit ceiling stays at 1 A. The next measurement then either
ends the drain or proves the overdraw. OCPP chargers are left out, because they may send no sample after their transaction has ended.

**Regression.** Firmware that omits `measured_amps` at 0 A then never finished a drain (`fixes3-drain-waits-for-absent-sample`, found by the independent test of the fixes, run by a model).
A `Status` without a measurement now ends the wait too.

**Tests.** `TestDrainDoesNotEndWhileTheChargerMeasuresCurrent`, `TestDrainEndsIfTheChargerMeasuresNothingAtZero`.

**Cost.** A charger whose meter lags starts in its new position up to 5 s later.

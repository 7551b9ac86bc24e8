# A lower voltage passed for a loss of profiles, and two such chargers failed their depot

**Found by** the edit schedules of the deterministic simulation (seeds 1971 and 1972), written by a model.

**Symptom.** After `voltage` was corrected from 230 to 120, two OCPP chargers with `unit: W` lost their trust until an admin's reset. Their owner then failed its check of S5.

**Causes.**

1. The former profile showed 21 A by the new voltage, above ceilings that end at the hardware maximum of 16 A. The next grant corrected that, which is the proof of a loss.
2. A charger that has lost its profiles counts at its hardware maximum by a floor, and may rise into what another such charger leaves (O11). The check took that for an increase above the cap.

**Fix.** A profile of an earlier owner or layout proves nothing while the charger counts at its hardware maximum. The check of the sums skips an OCPP charger with such a floor, as it did an uncontrolled one.

**Tests.** `TestLowerVoltageProvesNoLossOfProfiles`, `TestChargersThatHaveLostTheirProfilesShareAnExceededCap` and `TestEditSchedules`.

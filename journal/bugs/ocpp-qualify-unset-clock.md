# Qualification passed a model that charges with an unset clock

- **Found by** the independent test of OCPP, run by a model. Cases: `ocpp-qualify-passes-unset-clock`.
- **How it showed:** A charger that drew 16 A for 40 s under 6 A got `leased`.
- **Cause:** The allowed energy also covered the boot and the vehicle's restart, and outweighed the excess in a silence of one minute.
- **Fix:** The vehicle must draw 14 A. The silence is computed so that 14 A at the lowest voltage, from 90 s after the boot, exceed the allowance.
- **Tests:** `TestQualifyGivesTheTrustThatAChargerEarns`.
- **Cost:** The experiment takes about six minutes instead of one.

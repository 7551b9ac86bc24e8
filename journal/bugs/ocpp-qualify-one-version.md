# `charger qualify` trusted a version that it had not tested

- **Found by** the independent test of OCPP, run by a model, as a lead. It was then reproduced on real processes.
- **How it showed:** A charger that offers both versions, and ignores limits in 1.6, got `leased`. A CSMS may choose 1.6.
- **Fix:** The experiments run for each offered version, and the lower trust counts. That charger now gets `uncontrolled`.
- **Test:** `TestQualifyGivesTheLowerTrustOfTwoOfferedVersions`.
- **Cost:** Such a charger takes twice as long, with another reboot and power cut.

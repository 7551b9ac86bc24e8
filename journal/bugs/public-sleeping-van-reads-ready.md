# A van that slept through the end of its pause read `ready`

**Case.** `public-sleeping-van-reads-ready`. **Found by** the test of public bug reports against this system, run by a model.

**Symptom.** It had 30 Wh of 40 kWh, and reported 20%.

**Cause and fix.** Under a default departure, any energy and a stop meant a full battery. A stop now counts only after a draw since the last pause, and a low state of charge refutes it.

**Test.** `TestStopOfAVehicleWithTheDefaultDeparture`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

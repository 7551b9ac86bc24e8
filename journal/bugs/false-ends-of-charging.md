# A stop under a deep cap read `ready`, and a charger without power read `on_track`

Found as leads by the independent test of the fleet's tools, run by a model.

**How it showed.** Under the default departure, a van that suspended after a cut to 7 A was `ready` with 2 of 50 kWh. A charger that reported `Charging` with 0 W and no current stayed `on_track`.

**Cause.** Any suspension after a draw passed for the van's own end, and only samples of the current could show that a van drew nothing.

**Fix.** After a cut below 10 A, a van must draw again before its stop counts as its own. 0 W without new energy for 2 minutes is a stop.

**Test.** `TestStopAfterADeepCutIsNoEndOfCharging`, `TestChargingWithoutPowerOrEnergyIsAStop`. **Cost.** A van that is full within 100 Wh after such a cut can be `unknown`. A charger that reports neither current nor power still stays `on_track`.

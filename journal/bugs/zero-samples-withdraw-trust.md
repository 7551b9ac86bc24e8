# A paused OCPP charger lost its trust, and so counted above a cap

- **Found by** a sweep of the simulation, run by a model: seed 330002162 of `TestOfflineOCPPSchedules`, as a violation of admission.
- **How it showed:** The exposure rose from 8 A to 24 A under a cap of 9 A. No grant had raised it, and no vehicle drew more.
- **Cause:** The charger reported `Charging` at a limit of 0 A, and refused its grants on a new connection. The gateway did not know that limit, so it took three samples of 0 A for kilowatts without their unit, and discarded all later ones. After 150 s without a usable sample the charger counted at its hardware maximum.
- **Fix:** While the limit is unknown, a sample of exactly 0 A does not count, since it is the same in every unit.
- **Test:** `TestRegressions/samples_of_0_A_during_refusals`, with a mutation.
- **Cost:** A disconnected meter is noticed only once the charger has accepted a limit.

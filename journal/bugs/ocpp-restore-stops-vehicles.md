# A restore that restarted every node stopped OCPP vehicles for a minute

- **Found by** the independent test of the upgrade, run by a model, as a lead. It was then reproduced on real processes.
- **How it showed:** Six vehicles with 14 A each, in two depots of 42 A, stood for 241 s in total.
- **Cause:** A new connection reports no limit, so each charger counted at 32 A, and [some were stopped](ocpp-chargers-await-each-other.md) to make room. `min_pause_seconds` then applied.
- **Fix:** The owner asks for samples. A vehicle that reports `Charging` and draws `min_amps`, a settle time after its connection has opened, proves that much in force (A1, A2). It is granted that minimum, which frees the rest. The whole draw is not used, because a meter's error would then raise a limit.
- **Second cause:** With only that, a depot of `acknowledged` chargers still stopped before the confirmation. The backup's sums are presumed until no estimate can expire, and theirs never can, so the first to connect was cut for the others. They now get as long as a leased charger. No vehicle stopped in either depot, with a confirmation after 5 or 40 s.
- **Tests:** `TestOCPPVehicleThatDrawsCurrentKeepsItsMinimumAfterARestore`, `TestRestoreStopsNoAcknowledgedChargerThatConnectsBeforeItsNeighbour`, `TestDrawBeforeTheFirstGrantIsReportedOnRequest`. `TestUnsettledOrOutdatedOrLowDrawProvesNoLimit` has the chargers that are still stopped.
- **Cost:** The vehicles have their minimum for a settle time. A waiting charger sends a status and a sample every 2 s, for 26 s by default. As with leased chargers, a cap that the backup shows as held stops no vehicle for one hold.

# An OCPP charger ended its drain with a stop that it contradicted

- **Case:** seed 120001301593 of `TestEditSchedules`
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A charger accepted each profile and ignored it. It was retired after a restore, before the lost edit of its trust was repeated. Its drain ended at once, and with its replacement it took 26 A under an enforced cap of 23 A.
- **Cause:** An accepted 0 A ended the drain of a trusted or an uncontrolled charger. For 27 s this one had reported `Charging`, and readings of 16 A under a rewritten profile, which only caused a warning.
- **Fix:** While a connected charger shows both, and no sample of 0 A, its drain does not end.
- **Test:** `TestAcceptedStopEndsNoDrainWhileTheChargerContradictsIt`.
- **Failed first fix:** It needed a current reading, which the Status that accepts 0 A never has. The independent test of the fixes, run by a model, showed that on real processes (`fixes17-contradicted-stop-still-ends-drain`). The drain now lasts there.
- **Cost:** A model that computes its composite schedule wrongly, reports `Charging` at 0 A and sends no samples drains only when its session ends.
- **Remainder:** A charger that ignores limits but has had its maximum has shown nothing wrong yet, so its acceptance still ends the drain. So does the disconnect of a trusted one, whose acceptance also frees its current for its neighbours: in that case the two still draw 36 A under an enforced cap of 20 A. These are the known issue of models that follow no limit.
- **Also open:** One reconnect ends such a drain, because a new connection clears `showsWrongLimit` (`fixes18-reconnect-ends-contradicted-drain`, `TestReconnectEndsNoDrainThatTheChargerContradicts`). It was found too late for a fix.

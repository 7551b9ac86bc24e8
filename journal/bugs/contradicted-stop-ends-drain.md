# An OCPP charger ended its drain with a stop that it contradicted

- **Case:** seed 120001301593 of `TestEditSchedules`
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A charger accepted each profile and ignored it. It was retired after a restore, before the lost edit of its trust was repeated. Its drain ended at once, and with its replacement it took 26 A under an enforced cap of 23 A.
- **Cause:** An accepted 0 A ended the drain of a trusted or an uncontrolled charger. For 27 s this one had reported `Charging`, and readings of 16 A under a rewritten profile, which only caused a warning.
- **Fix:** While a connected charger shows both, and no sample of 0 A, its drain does not end.
- **Test:** `TestAcceptedStopEndsNoDrainWhileTheChargerContradictsIt`.
- **Failed first fix:** It needed a current reading, which the Status that accepts 0 A never has. The independent test of the fixes, run by a model, showed that on real processes (`fixes17-contradicted-stop-still-ends-drain`). The drain now lasts there.
- **Cost:** A model that computes its composite schedule wrongly, reports `Charging` at 0 A and sends no samples drains only when its session ends.
- **Remainder:** A charger that ignores limits but has had its maximum has shown nothing wrong yet, so its acceptance still ends the drain. So does one whose wrong readings only an earlier owner has seen. The acceptance of a trusted one also frees its current for its neighbours. These are the known issue of models that follow no limit.
- **Second case:** One reconnect ended such a drain (`fixes18-reconnect-ends-contradicted-drain`, from the independent test of the fixes, run by a model). A new connection cleared `showsWrongLimit`, a disconnect made the charger silent, and a successor knew of no reading.
- **Second fix:** A contradicted stop is stored in the device state (`contradicts_stop`), which a restore also takes from the lost epoch. Only evidence ends it: the end of `Charging` on a connection that has reported it, an idle charger, or a reading or sample of 0 A. A wrong reading now counts for the whole epoch, so a reconnect before the stop hides nothing.
- **Regression:** An obedient charger with a wrong composite schedule still reports `Charging` as it accepts 0 A. If it reported its suspension only on the next connection, or to a successor, it drained until its vehicle left (`fixes22-stop-during-reconnect-never-drains`, from the independent test of the fixes, run by a model). The gateway now says in `is_suspended` that each outlet has reported a suspension or no vehicle, which also ends the contradiction. A 2.0.1 charger that sends no `TransactionEvent` on its new connection still drains until its session ends (`TestSuspensionWithoutATransactionEventEndsAContradictedDrain` is expected to fail). Its owner gets the same Status as from a charger that still charges.
- **Rejected:** Storing the contradiction of any limit. A model with a wrong composite schedule that fails during a session would then never drain by its lease (`TestLeaseEndsTheDrainOfAnOfflineChargerWithWrongReadings`).
- **Tests:** `TestReconnectEndsNoDrainThatTheChargerContradicts`, `TestReconnectBeforeTheStopEndsNoDrainThatTheChargerContradicts`
- **Cost:** One field in format version 4. A charger that goes offline for good while it contradicts a stop must be isolated.

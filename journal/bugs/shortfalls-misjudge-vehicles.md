# `shortfalls` omitted a stopped vehicle and listed a satisfied one

- **Cases:** `clients-shortfalls-miss-expired-ocpp-lease`, `clients-shortfalls-list-satisfied-vehicle`
- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** A vehicle stood at 0 A for 55 s behind a disconnected uncontrolled charger, and had no `paused_seconds`. A 16 A vehicle alone on a 200 A circuit had `limited_seconds`.
- **Cause:** The sample took the ledger's limit, which ends with a lease only for a trusted clock. And it compared that with the charger's `max_amps`, because OCPP reports no demand, so the owner's own lowering to the measured use counted as a shortfall.
- **Fix:** The sample ends the reported limit with its lease, and compares it with what the measurements show that the vehicle needs.
- **Tests:** `TestVehicleIsPausedOnceTheLeaseOfItsUncontrolledChargerHasEnded`, `TestVehicleIsLimitedOnlyIfItDrawsItsLimit`
- **Rejected:** Status keeps the higher limit, because a charger without trust may really still draw it.
- **Remainder:** An OCPP charger without trust that has not connected since a takeover counts at its maximum, and so has no shortfall.

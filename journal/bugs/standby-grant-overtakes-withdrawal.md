# Standby current that followed its own withdrawal stopped an arriving vehicle

- **Found by** the deterministic simulation (seed 3536034057), run by a model.
- **How it showed:** A vehicle left a charger at 16 A, which was sent 0 A and then 6 A of standby current. A vehicle that needs 10 A arrived meanwhile. It voided the first grant, and the second stopped it.
- **Cause:** The second grant is an increase over the first, and so lacks `requires_idle`.
- **Fix:** While a withdrawal is unanswered, an idle charger gets no increase to less than its reported limit.
- **Rejected:** Setting `requires_idle` on it. The charger keeps such a grant if the withdrawal is in force already, and the owner could no longer tell a discard from a `Status` with a vehicle.
- **Tests:** `TestStandbyCurrentDuringAWithdrawalStopsNoVehicleThatNeedsMore`, and that seed. It was not run on real processes.
- **Cost:** That standby current comes one round trip later.

# A depot with a faulted connector read `ok`

- **Case:** `ocpp-faulted-connector-reads-ok`.
- **How it showed:** A connector reported `Faulted`, or a charger rejected its profiles, and the depot's condition stayed `ok`.
- **Cause:** No condition of a depot covered the faults of its chargers.
- **Fix:** Such a depot has the condition `faulty` (`f1cc64b2`).
- **Tests:** That case, and `TestDepotWithAFaultyChargerIsNotOK`.

# Gateways that had lacked CPU did not recover

- **Found by** a benchmark with 600,000 chargers, run by a model. Case: `load-starved-gateways-recover`.
- **How it showed:** A machine with six gateways lost half of its CPU for 15 s, and had not recovered two minutes later.
- **Cause:** Among others, a gateway took its own delay for the chargers' silence, and closed their sessions.
- **Fix:** During a backlog, that timeout stops and handshakes slow down. [The account](../gateway-overload.md) has each cause and the figures.
- **Test:** That case.
- **Still open:** Gateways with little CPU to spare recover slowly, which is a [known fault](../../docs/known-faults.md#overload).

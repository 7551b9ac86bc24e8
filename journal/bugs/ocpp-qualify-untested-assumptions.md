# Qualification trusted four kinds of model that lift their limit

- **Found by** the independent test of real clients, run by a model (`clients2-qualify-passes-rejected-profile`), and by reading the experiments beside libocpp's source.
- **How it showed:** A model whose default profile overrides its maximum got `leased`. In simulation, so did one whose `TxProfile` overrides it, and one without a limit while offline. One that ignores a profile's later periods got `acknowledged`, although `secured` relies on them.
- **Cause:** The default profile had a stack level that the charger rejected, and the reply was ignored. No experiment used a `TxProfile` or left the charger without a connection. The end of a lease was tested only for `leased`.
- **Fix:** Both kinds of profile are tried at each level until one is accepted. The charger is kept offline for five minutes, and judged by its energy register. Any trust needs the end of a lease.
  The test profile's removal also had an empty purpose on OCPP 1.6, so a strict charger kept that limit of 16 A.
- **Tests:** `TestQualifyGivesTheTrustThatAChargerEarns`.
- **What remains:** Nothing tests A1, or the clock's rate: 1% of the run is within the resolution of a reading.
- **Cost:** Qualification takes about six minutes longer.

# A van at a cut-off charger read `on_track` at 0 A

**Case.** `fleet-cut-off-ocpp-reads-on-track`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** With `acknowledged` trust that lasted all night, and with a native charger for up to 5 minutes.

**Cause and fix.** The forecast used the charger's exposure, and the end of a lease asked for no plan. It now uses the fallback, and keeps the reserved current from the neighbours.

**Test.** `TestCutOffChargerOffersItsFallbackAndKeepsItsReservedCurrent`. [The account](../readiness-promises.md) has the design, the attempts and the cost.

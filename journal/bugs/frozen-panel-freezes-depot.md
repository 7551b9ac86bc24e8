# A cut-off charger's panel kept a vehicle on another circuit paused

- **Cases:** seed 3546024126 of the simulation
- **Found by:** a long run of the deterministic simulation, written and run by a model.
- **How it showed:** After a scheduled total had ended, a vehicle stayed at 0 A for a lease, with 29 A free on the transformer.
- **Cause:** A charger that was cut off since a takeover counted at 16 A on a panel of 14 A. The planner asked whether that reserved current would stop a vehicle. It stopped the charger's own, on that panel, which keeps its limits anyway. So the planner froze every circuit above it too.
- **Fix:** The question leaves out the circuits that are frozen anyway. The authority still checks each increase.
- **Tests:** `TestFixedCounterexamples`

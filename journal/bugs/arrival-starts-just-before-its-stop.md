# A vehicle that arrived seconds before a scheduled cap started, and then stopped at its start

- **Found by** the deterministic simulation, run by a model, and listed as a known fault.
- **How it showed:** A vehicle plugged in 1 s before a cap of 16 A. It got 32 A with a step to 0 A, stopped, and got 8 A once its neighbour had confirmed a lower step. With `min_pause_seconds` it would have waited that long.
- **Cause:** Its step may rise only after the neighbours' have fallen (S14), but its limit needs only present headroom.
- **Fix:** Within 15 s of its step, a waiting vehicle starts only once its step ceiling has its minimum. If the cap will leave it no room anyway, it starts at once as before.
- **Still open:** A vehicle that starts on standby current, or beside a neighbour that needs over 15 s to settle. The owner cannot keep the first from starting without taking that current from every idle charger.
- **Test:** `TestVehicleThatArrivesJustBeforeAStartWaitsForItsStep`. It was not run on real processes.
- **Cost:** In those 15 s, an arrival waits for its neighbours' answers and two writes: 20 ms in the scenarios, and 1 s beside a slow charger.

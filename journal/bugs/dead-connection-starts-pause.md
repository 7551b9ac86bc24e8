# A takeover paused an OCPP vehicle for the last Status of a dead connection

- **Found by:** a sweep of the simulation, run by a model (`960301557@TestOfflineSchedules`).
- **How it showed:** A charging vehicle was sent 0 A for its `min_pause_seconds` just after a takeover.
- **Cause:** The charger had been at 0 A when it left another gateway, which had not noticed that yet. The new owner got that Status first, and took it for a stop that its predecessor had not stored.
- **Fix:** A connection from before that of the stored handover shows no stop. Until the owner's first grant, a limit above 0 A on a later connection ends such a pause.
- **First attempt:** The first rule alone left the seed failing. The store has a connection's id only if its handover has changed, and storing each would add a write to every reconnect.
- **Still open:** An independent test on real processes, run by a model, still stopped vehicles in 3 of 6 runs (`takeover-pauses-vehicle-of-dead-connection`).
  By the code, the owner can grant 0 A to the dead connection before the live one's Status arrives, which then refutes nothing. Refuting until a connection has accepted one of its grants was not tried.
- **Test:** `TestStopOnADeadConnectionStartsNoPauseAfterATakeover` and `TestLimitOnALaterConnectionEndsThePauseOfADeadOne`.

# A delayed Status from during an increase passed for an overdraw

- **Found by:** a sweep of the simulation, run by a model (`950029117@TestSchedules`).
- **How it showed:** An obedient charger counted at its maximum until `topology reset`.
- **Cause:** A slow charger draws a higher limit before its Status shows it. Its link stalled for 33 s, across a takeover. The new owner cannot date a Status that precedes the answer to its fence, and had released the inherited lease by then.
- **Fix:** Until that answer, the inherited ceiling explains a sample, unless the samples have exceeded the reported limit for 12 s of the charger's clock.
- **Rejected:** Ignoring only messages that arrive in one burst, which misses a constant delay.
- **Cost:** A charger that answers no fence, and overdraws within its inherited ceiling, is flagged up to 15 s later. Its suspected draw keeps caps from reading `enforced` meanwhile.
- **Test:** `TestDelayedSampleFromDuringAPredecessorsIncreaseIsNoOverdraw`. It was not run on real processes.

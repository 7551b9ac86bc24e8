# Open: a slow CSMS delays the stop of a 1.6 charger that follows no limit

- **Found by** a model, in a random test of the OCPP fixes.
- **How it showed:** A new session drew 32 A under a cap of 10 A for 1, 6, 14, 16 and 16 s, with replies of 0, 2, 4.5, 8 and 12 s. On 2.0.1 it took at most 6 s.
- **Cause:** `Charging` waits in the charger behind `Preparing`, and the id for a remote stop waits behind both and `StartTransaction`. The connector is unlocked 11 s after `Charging`. Queued billing messages can add to that.
- **Not tried:** Answering statuses at once in a refusal. It could save at most 5 s here, and would unlock connectors whose start is now refused in time.
- **Test:** `TestRefusedSessionIsStoppedWithin15SecondsBehindASlowCSMS` is expected to fail.

# A setup cleared its own lease as a foreign profile

- **Found by** the simulation, run by a model: seed 34000001394 of `TestOCPPSchedules` at 0fd5b18e. It has not run on real processes.
- **How it showed:** A charger had no limit under an enforced cap, or 0 A while status showed its limit.
- **Cause:** After one rejected lease, the gateway wrote a single profile and cleared the levels above it. With round trips of 0.5 s, the retried lease arrived before that clear. The guard then replaced the only limit.
- **Fix:** An accepted lease cancels the remaining clears.
- **Test:** `TestRetriedLeaseIsNotClearedAsAForeignProfile`.
- **Cost:** None.

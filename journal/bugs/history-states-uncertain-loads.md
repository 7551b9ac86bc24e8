# The cap history stated two uncertain loads as excesses

- **Cases:** seeds 87354040057 of `TestTotalSchedules` and 34000070065 of `TestMeterSchedules`
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** The history had an excess of 15 A under a new cap that held from its first instant, and one of 2 A when a device was retired after a restore.
- **Cause:** In the first, the owner's clock had stood still for 30 s, so a peak from then looked as recent as the cap. In the second, the owner held a charger's stored ceiling for a replacement that the restore might have lost, and counted it like a granted limit.
- **Fix:** Both are estimates, which the history shows as an `unconfirmed_limits` gap. A peak becomes one after stalls or jumps of over 100 ms, and the held current while it is above all of the charger's reservations. No grant changes.
- **Not done:** Dropping an old peak could hide an excess. A confirmation may have been delayed for the whole stall, so the store's clock cannot date a peak either.
- **Tests:** `TestOldPeakIsNoExcessWhileTheClockStandsStill`, `TestCurrentThatIsHeldForALostReplacementIsNoExcess`. Neither case was run on real processes.
- **Cost:** A real excess at the same time reads as a gap too.

# A large stop was lost in a reconnect, or lost its samples without a warning

- **Found by** the independent test of real clients, run by a model, which read the loss of samples in the code. The loss of the whole stop was found while fixing that, and reproduced on real processes.
- **How it showed:** A charger dropped a `StopTransaction` with 300 samples after an error in an outage, and reconnected. The CSMS never got it.
- **Cause:** The handover has 16 KiB for calls. A larger message was left out while the charger might still repeat it, and was cut to its first and last sample once it was known to be the only copy.
- **Fix:** The handover also has the whole payload compressed, which fits 600 samples with the energy register. An only copy for which that has no room is abridged as before, and status says so.
- **Tests:** `TestLargeStopThatHasHadAnErrorArrivesOnceAfterAReconnect`, `TestLargeRejectedStopReachesTheCSMS`, `TestLostSamplesOfAnOnlyCopyAreNamed`.
- **What remains:** The room is [still bounded](ocpp-open.md). A backup has only the abridged copy, because the payload names the driver.
- **Cost:** Two new fields in the handover, and one compression for each such message.

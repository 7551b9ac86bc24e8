# A large failed stop displaced the only copy of a sample from the store

- **Found by** a model that read the code.
- **How it showed:** The gateway held a rejected sample of 3 KB when a stop of 14 KB failed. After a reconnect the CSMS never got the sample, and status had no warning.
- **Cause:** The more important stop took its room in the handover first, and was compressed only if it did not fit by itself.
- **Fix:** It is compressed whenever it would leave too little room for the only copies.
- **Test:** `TestLargeFailedStopDisplacesNoOnlyCopyFromTheHandover`.
- **Cost:** A backup has such a stop only abridged.

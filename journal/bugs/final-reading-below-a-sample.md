# A sample that was too high overrode a lower final reading

Seen once by an independent test, run by a model. It is partly open.

**How it shows.** A session's last sample is 6 kWh too high, and its `meterStop` is right. The session keeps the sample's energy.

**Cause.** A rise that the station could have delivered counts at once. Every later stage keeps the highest reading of a session, which is what makes a repeated or late report harmless.

**Fix.** The session now reads `incomplete` if its final reading is over 3 kWh below its energy.

**Not taken.** Lowering the energy: a depot's quarters would have to fall after they have been priced and reported. Counting each sample only once the next confirms it: readiness would lag by a sample, which can be 15 minutes.

**Test.** `TestFinalReadingBelowTheLastSample` requires the mark, and expects the energy to be wrong.

# One flipped bit in a segment's header blocked the restore and the archiver

Case: `leads-segment-header-bit-blocks-restore`. Found by the follow-up of the independent tests' leads, run by a model.

**How it showed.** The archiver exited at each start, and the restore advised to do without the whole log.

**Cause.** A header that differed only in its end passed for that of a later release. A failed read was no damage either.

**Fix.** Every other header, and every failed read, is damage: the replay ends there with a warning. Requiring digits would not do, since one bit turns `1` into `3`. A later release's archive has bases that this one skips too.

**Test.** `TestEveryFlippedBitOfASegmentIsDamage` and `TestFailedReadOfASegmentIsDamage`.

**Cost.** A transient read error gives a warning and an earlier time, instead of a failure.

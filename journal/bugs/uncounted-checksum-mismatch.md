# A member that computed its checksum late counted no mismatch

Found by `TestDivergedMemberStopsAndRejoinsWithTheStateOfTheMajority`, which failed once in CI on a loaded machine.

**How it showed.** The diverged member stopped, and a survivor's counter, on which the alert rests, stayed at 0.

**Cause.** A member waited for an election timeout before it compared at all. The wait was meant only for the one that stops.

**Fix.** A mismatch is counted at once.

**Test.** `TestLateMemberCountsAMismatchBeforeTheDivergedOneStops`.

**Cost.** None.

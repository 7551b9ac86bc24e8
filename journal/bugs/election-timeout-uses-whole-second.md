# After a stall, the election timeout took the whole second of P7

Found by a model's reading of the code, and reproduced in the simulation of the consensus.

**How it showed.** A leader that stalled for half a second and then froze was replaced after 1 s, so no change could converge within 1 s.

**Cause.** The adaptive timeout grew to four times its base.

**Fix.** A follower's grows to three times, as a controller's does.

**Test.** `TestLeaderThatFreezesAfterStallsIsReplacedWithinThreeTimeouts`.

**Cost.** On a starved machine, stalls of 750 to 1,000 ms now cause an election.

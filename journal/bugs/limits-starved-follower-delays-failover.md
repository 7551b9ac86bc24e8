# A follower without CPU delayed the election

Case: `limits-starved-follower-delays-failover`.

- **Found by** a model, while it traced a [failover of 4 s](../time-accounting.md#after-the-second-pass). Beside a follower that ran for a tenth of the time, a frozen leader delayed a safety cut by 1.2 to 1.3 s.
- **Cause.** That follower refused its vote until its own timeout, which counts only the ticks that it gets.
- **Fix.** It [votes by the host's clock](../slow-stores.md#the-frozen-leader-beside-a-slow-follower). The cut then took 0.33 to 0.36 s.
- **Test.** `TestSlowFollowerNeitherWinsNorDelaysAnElection`.
- **Cost.** While one follower is cut off from the leader, a stall of the leader causes an election from 190 ms on, instead of 250 to 750 ms.

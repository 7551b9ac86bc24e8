# The record log took half of the link on which the control state caught up

Case: `limits-returning-follower-expires-leases`.

- **Found by** a model, while it fixed [the endless catch-up](limits-catch-up-congests-link-and-deposes-leader.md). A store returned behind 4 Mbit/s, the leader died, and no write was saved for 23 to 25 s, so leases expired.
- **Cause.** Both groups caught up at once, with equal shares of the link.
- **Fix.** The record replica [reads slowly](../failover-backlog.md#the-catch-up) while the control log of its member is behind. The write then took 15 to 17 s.
- **Test.** `TestEntriesAreReadSlowlyOnlyWhileTheControlLogLags`.
- **Cost.** The record replica is ready later, by up to the control state's catch-up.

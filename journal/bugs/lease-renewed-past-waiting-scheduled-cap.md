# A lease was renewed past the start of a scheduled cap that waited behind a large update

**Found by** the independent test of the [early updates](../early-updates.md), run by a model. They had introduced it, and no release has it.

**How it showed.** In a unit test, a cap of 10 A was saved 40 s ahead, behind a large update. The link failed at its start, and the charger kept 32 A for 28 s.

**Cause.** An update with a scheduled cap counted as routine, so confirmations overtook it. The owner renewed leases without a step for a start that it had not heard of.

**Fix.** At first, no confirmation overtook a scheduled cap of any tier or scope. Behind a batch with such a cap, leases and readings then ran out on a slow link.
Now the earliest start is [sent ahead](../early-updates.md#sending-only-what-has-changed), and the confirmations stop two leases and a minute before it.

**Tests.** `TestNoLeaseIsRenewedPastTheStartOfAWaitingSafetyCap` and `TestAScheduledCapMayBeOvertakenOnlyIfItsStartIsSentAhead`.
In the simulation, `TestNoLeaseOutlastsAHeldScheduledCap` catches the removal of either half of the fix within two schedules.

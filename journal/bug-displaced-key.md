# A repeat whose idempotency key was displaced overwrites a newer rule

- **Case:** `suspects-displaced-key-overwrites-newer-rule`, found by the independent follow-up of leads, run by a model.
- **Symptom:** After 520,000 keyed writes of another token, a repeat restored 500 A over a colleague's 10 A.
- **Cause:** A key that the shared table had dropped counted as new.
- **Fix:** A dropped record moves to its token, which keeps the latest 100, so other tokens cannot displace those. Of older ones the token keeps the highest call time. An unknown key with a call time up to that gets 409, which says that the store cannot tell.
- **Test:** `TestOtherTokensDoNotDisplaceATokensLatestKeys`, `TestRepeatOfAForgottenCallIsRefused`.
- **Cost:** 16 bytes for each record, 12 MB for full tables, and 4.8 kB of snapshot for each token. A host whose clock is behind its token's other hosts by more than the token's retention is refused.

One horizon for all tokens would refuse any client with a slow clock, also a safety client, once others write fast. One maximum for each token would let a host whose clock
is a day ahead lock out the others for a day, so call times over 10 s ahead have their own maximum, which ignores calls within a minute of the store's clock.
Readings have no horizon, because a meter's clock may be reset and they have their own order.

The first version also refused new safety cuts from a clock that was 10 minutes behind (`fixes-slow-client-clock-refuses-safety-cut`, found by a model's test of this fix).
Writes that only add or lower safety caps are now exempt (`TestSafetyCutFromASlowClockIsSaved`), so a forgotten repeat can restore a safety cap that was lifted. Other writes from such a clock are still refused.

I first widened the snapshot's records. The tests of released backups compare those bytes, so the new values have their own field.

What remains: after 100 further dropped keys of the same token, a repeat without its original call time looks like a new write. Bounded memory cannot tell them apart.
Records from before version 4 name no token, and are dropped as before.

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
Writes that only add or lower safety caps are now exempt (`TestSafetyCutFromASlowClockIsSaved`), so a forgotten repeat can restore a safety cap that was lifted. Other writes from such a clock are still refused, because a new call and a forgotten one then have the same time. Only the client knows how old its call is.
So the Go client converts its call time by the refusal's `Date` and sends the call once more (`TestWriteFromAWrongClockIsRepeatedWithTheNodesTime`).

I first widened the snapshot's records. The tests of released backups compare those bytes, so the new values have their own field.

A repeat without its original call time still looked like a new write after 100 further dropped keys of its token. The store now keeps 8 bytes of the token, key and body
of about 4 million more records, and refuses their repeats (`TestForgottenRepeatWithoutItsCallTimeIsRefused`). That costs up to 32 MiB of each snapshot, and a scan of up to 2 kB for each keyed write.

What remains: a repeat after those, which is 15 minutes at 5,000 keyed writes/s. Bounded memory cannot accept every new key and refuse every old one. To refuse each keyed write without a
call time once its token has forgotten any key would lock out every client that omits the header. A Bloom filter that never forgets does the same once it is full.
`TestForgottenRepeatWithoutItsCallTimeIsRefusedAfterAnyTraffic` is expected to fail.
Records from before version 4 name no token, and are dropped as before.

v0.5.0 replaced these tables: see [key watermarks](../key-watermarks.md).

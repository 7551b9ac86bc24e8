# The repeat of an evicted write was applied twice if the client's clock was ahead

- **Found by** the independent test of the store, run by a model.
- **How it showed:** With a clock 15 s ahead, a repeat after 202,000 other writes undid a later cap of 50 A.
- **Cause:** A call time over 10 s ahead at its arrival entered a second watermark, which refuses no call within a minute of the store's clock.
- **Fix:** From version 6, the eviction decides. Only a time that is still over a minute ahead then enters the second watermark.
- **Why it cannot be closed entirely:** With bounded memory, the store knows only a range of evicted times. A host that is always an hour ahead keeps that range over the present, so refusing the range would lock out the token's other hosts for good. One date a year ahead would do so for a year. `docs/api.md` states the limit.
- **Tests:** `TestRepeatFromAFastClockIsRefusedAtAnyLaterTime` and the script `store-evicted-key-with-fast-clock`.
- **Cost:** After such an eviction, the token's hosts with correct clocks get 409 for up to a minute. Safety cuts are exempt.

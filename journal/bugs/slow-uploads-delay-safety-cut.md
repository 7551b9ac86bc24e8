# Slow uploads of one depot delayed a safety cut in another by 39 s

- **Found by** the author of the fix for [stalled uploads](stalled-uploads-delay-safety-cut.md), a model, who listed it as a known fault without a test. `gateway-slow-uploads-delay-safety-cut` now shows it.
- **How it showed:** 64 chargers each sent a fragmented message at 10 bytes a second. A charger elsewhere then sent a stop of 40 kB, and its second cut took 38.6 s. It now takes 0.05 s.
- **Cause:** Each of those messages held 1 MiB of the budget, and none was idle for long enough to be closed. The other charger was not read, so its reply to the first cut waited behind its stop.
- **Fix:** A connection whose latest grant is below its accepted limit is *expedited*. It takes a share of a reserve of 32 MiB instead of waiting. A holder of the reserve is closed after 500 ms if another expedited one waits, whether or not it sends.
- **Not taken:** Closing slow holders for any waiter. A hundred chargers with large reports on cellular links would close each other for ever. Letting an expedited connection exceed the budget: a cut of the whole fleet would lift the bound.
- **Tests:** `TestExpeditedPeerDoesNotWaitForSlowMessages`, `TestCutIsPendingUntilTheLatestLimitIsAccepted`, and the case.
- **Cost:** A gateway holds up to 96 MiB of large messages instead of 64.
- **What remains:** If further slow chargers wait and have cuts too, each 32 of them ahead of a healthy one delay it by about 0.6 s.

# A new token gets 401 directly after an outage of the store

- **Case:** `record5-new-token-refused-after-outage`, found by an independent check of recorded requests, run by a model.
- **Cause:** A node took its list of tokens for complete while no node had a store leader, but checks that only every 500 ms.
- **Fix:** A node that reaches no leader answers 503 to every token that it does not know.
- **Test:** `TestNewTokenGetsNo401BeforeTheNodeNoticesTheEndOfAnOutage`.
- **Cost:** A wrong token gets 503 instead of 401 in an outage.
- **Unchanged:** The lists of tokens and revoked keys still come from the node's copy in an outage, and so can be outdated until that check.

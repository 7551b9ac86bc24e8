# The repeat of a saved `PUT /v1/topology` gets 409, or reports a removal that did not happen

- **Cases:** `store-topology-replace-ignores-idempotency-key`, `clients-topology-repeat-gets-409`, found by the independent test of the store and the independent test of the clients, run by a model.
- **Symptom:** After another admin had added a depot, the repeat got 409, or listed that depot as removed.
- **Cause:** The api node judged and summarized the present difference before the store looked up the key.
- **Fix:** The [refusal goes through the log](refused-topology-copy.md), where a saved key returns its version. The store marks a repeat, whose response then lists no depots.
- **Test:** `TestRepeatOfASavedTopologyGetsItsVersionWhateverIsStoredNow`.
- **Cost:** A repeat does not say which depots the first copy changed.

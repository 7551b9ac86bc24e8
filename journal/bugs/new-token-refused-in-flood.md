# A new token got 401 while unknown tokens flooded the node

- **Case:** A contradiction between the API's page and the limits, found by the review of the documents, run by a model.
- **Symptom:** "A new token works at once on every api node", but past 100 lookups a second one that the node had not yet received got 401.
- **Cause:** Without a lookup in the store, the node did not wait for its directory either.
- **Fix:** It waits up to 0.4 s, as it does after a successful lookup. That costs the store nothing.
- **Test:** `TestNewTokenWorksWhileLookupsAreExhausted`.
- **Cost:** In such a flood, each 401 takes 0.4 s.

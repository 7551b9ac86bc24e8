# A large `PUT /v1/topology` can get 503 because its decoding is slow

- **Found by:** an independent test, run by a model. Bodies near the maximum took 3.9 to 4.9 s, and the 503 was not seen.
- **Cause:** The timeout of 4.5 s for the store's read and write also ran during the decoding and the comparison.
- **Fix:** It runs only during those calls.
- **Test:** `TestDecodingBetweenStoreCallsDoesNotUseTheirTimeout` checks the timeout alone, since a slow decoding cannot be made deterministic.
- **Cost:** Without a store majority, such a request is answered up to 5 s after its decoding.

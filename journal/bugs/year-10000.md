# Times at the end of 9999 make api handlers panic

- **Cases:** `store-year-10000-breaks-responses`, `stress-year-9999-panics-responses`, `clients-api-handlers-panic`, found by the independent test of the store and the independent stress test and the independent test of the clients, run by a model.
- **Symptom:** One token broke the list of tokens on every node. Dry runs, shortfalls and the dry run of a repeated reading closed the connection.
- **Cause:** In another time zone the year was 10000, which JSON cannot encode. A repeated reading has no preview.
- **Fix:** Responses give such a time in UTC, at most the last second of 9999. That covers stored tokens, which a refusal would not. A missing preview is an empty one, and a history starts no earlier than the year 1.
- **Test:** `TestValuesAtTheEndsOfTheirRangesGetAResponse`.
- **Cost:** None.

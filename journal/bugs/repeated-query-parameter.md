# The api ignores all but the first value of a query parameter

- **Case:** `edges-repeated-query-parameter-ignored`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** `?depot=south&depot=north` listed the rules of south alone.
- **Cause:** huma takes the first value, and reads an empty one as absent. Only `dry_run` was checked.
- **Fix:** `checkRequest` refuses every repeated or empty parameter, `Idempotency-Key` and `Ampgrant-Call-Time`. An empty `after` is still the first page.
- **Test:** `TestEveryQueryParameterRefusesAnEmptyOrRepeatedValue`.
- **Cost:** Clients must omit empty filters.

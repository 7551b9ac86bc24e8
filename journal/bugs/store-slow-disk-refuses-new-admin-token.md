# A new admin token gets 403 for billing while one store's disk is slow

Case: `store-slow-disk-refuses-new-admin-token`, which is open. Found by the independent test of the fixes, run by a model.

**How it shows.** The record store's leader follows the control group, and needs 2 s for an fsync. `GET /v1/billing` with a token that was just created gets 403, which no client retries.

**Cause.** `AuthorizeAdmin` waits 500 ms for its own replica, and then takes the token's absence for a refusal. That replica does not know that it is behind.

**Fix to try.** Let the caller carry the revision at which the api node verified it, and answer 503 below that. A 503 for every unknown token would make a revoked one wait 4.5 s.

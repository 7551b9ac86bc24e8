# A new admin token gets 403 for billing while one store's disk is slow

- **Case:** `store-slow-disk-refuses-new-admin-token`
- **Found by:** the independent test of the fixes, run by a model.
- **How it showed:** The record store's leader follows the control group, and needs 2 s for an fsync. `GET /v1/billing` with a token that was just created got 403, which no client retries.
- **Cause:** `AuthorizeAdmin` waited 500 ms for its own replica, and then took the token's absence for a refusal. That replica does not know that it is behind.
- **Fix:** The caller carries the revision of the api node's directory. Below that revision, a refusal becomes "unavailable", which the api node retries for 4.5 s. A 503 for every unknown token was not built, since a revoked one would wait that long too.
- **Test:** `TestRecordStoreRefusesNoTokenFromALaterRevision`
- **Cost:** A new field, `Caller.verified_revision`. Without it, or at a record leader of v0.5.0, the answer is 403 as before.

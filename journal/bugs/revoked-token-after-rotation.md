# A revoked token writes with the rights of the new token that has its id

- **Case:** `clients-revoked-token-writes-after-rotation`, found by the independent test of the clients, run by a model.
- **Symptom:** A request whose body arrived after `token revoke` and `token create` deleted a safety cap or created an admin token.
- **Cause:** The api node verified the secret before it read the body, and sent the store only the id.
- **Fix:** Each write and read carries the first 8 bytes of the secret's hash, which `State.authenticate` compares. Entries from before version 4 have none, and replay by id. The lists of tokens and keys now heed the store's refusal too.
- **Test:** `TestStoreRefusesARotatedTokenThatTheDirectoryStillHas`, `TestRotatedTokenWorksWhileTheDirectoryHasItsPredecessor`.
- **Cost:** 9 bytes for each write in the log.

Idempotency keys needed [their own fix](new-token-inherits-keys.md).

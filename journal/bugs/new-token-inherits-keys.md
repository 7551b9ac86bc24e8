# A new token inherits the idempotency keys of a revoked one with its id

- **Found by:** a model's review of [the rotation fix](revoked-token-after-rotation.md). It has no script.
- **Symptom:** The new token's first write gets 409 for a key that it has never used, or 200 with an old version although nothing was saved.
- **Cause:** A key is hashed with the token's id.
- **Fix:** The record's token fingerprint decides. Another body is a new write. The same body with the same call time is one call, repeated across the rotation, and gets its version. Otherwise the store cannot tell, and refuses all but a safety cut.
- **Test:** `TestNewTokenDoesNotInheritTheKeysOfItsID`.
- **Cost:** None. Records from before version 4 have no fingerprint, and belong to the id.

Hashing the key with the fingerprint would have applied a repeat across a rotation twice, and lost every stored key at the upgrade.

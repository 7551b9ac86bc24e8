# `key revoke FILE` revokes only the first certificate

- **Case:** `edges-key-revoke-ignores-later-certificates`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** With three certificates in one file, the command exited with 0 and two chargers stayed connected.
- **Cause:** `ParsePublicKey` read only the first PEM block, and its caller only the first 64 KiB.
- **Fix:** Every block is read, also after a byte order mark or a missing line break. A second key, a damaged block or a larger file is refused. A chain's CA certificates and the private key are still accepted. `key reinstate`, `init charger` and `init chargers` share the code.
- **Test:** `TestFileWithSeveralKeysIsRefused`.
- **Cost:** Each key needs a file of its own.

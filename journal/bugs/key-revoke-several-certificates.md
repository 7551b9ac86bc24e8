# `key revoke FILE` revokes only the first certificate

- **Cases:** `edges-key-revoke-ignores-later-certificates`, found by the independent test of connectors and credentials, and `fixes-key-revoke-skips-self-signed-certificate`, found by the independent test of the first fix. Both were run by a model.
- **Symptom:** With three certificates in one file, the command exited with 0 and two chargers stayed connected. With only a CA's certificate it exited with 0 and cut nothing.
- **Cause:** `ParsePublicKey` read only the first PEM block, and its caller only the first 64 KiB.
- **Fix:** Every block is read, also after a byte order mark or a missing line break. A second key, a damaged block, a larger file or a CA alone is refused. A chain's CA certificates and the private key are still accepted. `key reinstate`, `init charger` and `init chargers` share the code.
- **Failed attempt:** Skipping each certificate with `CA:TRUE`. That is OpenSSL's default for a self-signed one, so a device's key was skipped. A certificate now counts as a CA's only if it has signed another in the file, or its key usage excludes handshakes.
- **Tests:** `TestFileWithSeveralKeysIsRefused`, `TestOnlyAnIssuersCertificateIsSkippedInAKeyFile`.
- **Cost:** Each key needs a file of its own.
